# Evidence that is relabelled as version 1 loses the tolerance for aligned drift

**Found by** a model-run review of the code. With `format_version` changed from 2 to 1, `shardex audit verify` exited 0 for an output within the contract. **Open.**
It takes a signed job with [aligned drift](aligned-input-frames-member.md), which only a search that also chooses the member's errors has produced. No replica reads the version, so nobody is convicted.

**Cause.** Nothing signs the version, and it selects the tolerance with which de4456cf convicted.

**Options.** Receipts and manifests of both releases have the same fields, so no signed byte tells them apart. A new receipt field would leave all earlier receipts open to it.
Judging every file with the new bound rejects true evidence: under an int16 contract, 18 of 20 convictions of a bfloat16 cache. Stored evidence must keep verifying, so that was not done.

**Next.** For a version 1 file that only the earlier tolerance convicts, compare its digest with that of the co-op's conviction.

**Test.** The expected failure `test_evidence_of_aligned_drift_proves_no_wrong_output` in `tests/audit/test_honest_members.py`.
