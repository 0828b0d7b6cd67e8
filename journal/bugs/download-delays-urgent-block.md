# A moved member first finished the download of its former block

**Found by** a model-run test of peers' input, with honest members only. A model was down for 181 s instead of 12.

**Cause.** The former block stayed assigned as a standby, and its download kept the member's load lock.

**Fix.** A new block cancels the unfinished loads. They resume, from their staged chunks, once it is loaded.

**Cost.** A standby's load starts up to 1 s later, and never while the member's own block cannot load.

**Test.** `test_new_block_does_not_wait_for_the_download_of_a_standby` in `tests/member/test_assignment.py`.
