# A member that was moved during a stream held two blocks

**Found by** a model-run test of members: 1,794 MiB resident with `--memory 1540MiB`, for as long as the stream ran.

**Cause.** The member loaded its new block at once, while running jobs kept the old one.

**Fix.** It downloads the new block, and loads it only once it fits beside the removed blocks that jobs still use.

**Cost.** A member without room for both takes up its new block later. The gateway's handover shortens that where a replacement exists.

**Test.** `test_block_is_loaded_only_if_it_fits_beside_a_removed_one_in_use` in `tests/member/test_faults.py`. The script on real processes passes,
but no longer moves the member: [a manifest keeps its members](republishing-fails-running-batch.md) during the stream.
