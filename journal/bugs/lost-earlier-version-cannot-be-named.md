# `data_lost` did not say which manifest to revoke

**Found by** a model-run test of the operator's tools. A republished model lost its files and was published again. The problem stayed for
the earlier version, whose ID no report showed. The same test saw `shardex_degraded_segments` at 0 for 0.5 s after a conviction whose
evidence had one copy.

**Cause.** The report had only model names. Only a change of the services made redundancy unknown until the next probe.

**Fix.** The description names each lost manifest's ID. A conviction with evidence on a replica also makes redundancy unknown.

**Cost.** None.

**Test.** `test_model_without_a_copy_is_reported_as_lost` and `test_new_evidence_file_makes_redundancy_unknown` in
`tests/replica/test_storage.py`. The script on real processes passes.
