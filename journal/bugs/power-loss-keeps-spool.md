# Members kept released edges after a power loss

**Found by** a model-run test of recovery. Members that lost power for 15 s kept most of their spools for 15 minutes. At scale that filled a disk.

**Cause.** `ReleaseJobs` has no acknowledgement, and a lost machine's connection stays open for 20 s. A restarted member also indexes the released tickets of its shared segments again.

**Fix.** A gateway keeps each connection's releases for 60 s, and repeats them once that connection has closed. It leaves out the tickets of suspensions, which a restarted member does not yet know to retain.

**Cost.** A minute of ticket IDs in each gateway's memory. Older releases, and those relayed through another scheduler, still wait for their expiry.

**Test.** `tests/gateway/test_releases.py`.
