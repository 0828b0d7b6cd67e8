# A frozen monotonic clock extended a lease

**Found by** reading: it was a documented limit. A virtual machine that resumes from a snapshot continued its lease for up to 20 s, and could
serve a manifest that had been revoked meanwhile.

**Cause.** Only the monotonic clock timed the lease, and a hypervisor may leave the pause out of it.

**Fix.** The lease's clock also advances by each forward step of the wall clock of 1 s or more. A backward step changes nothing. A grant that was
requested before the step is void, and the node then asks again after 1 s instead of 4 s.

**Remains.** Until its wall clock is corrected, the machine cannot know of the pause.

**Cost.** A forward step of over 16 s ends an honest node's lease until its next renewal, at most 4 s later. Jobs that it runs then fail over, and a
gateway's requests fail.

**Test.** `test_lease_expires_by_either_clock_and_one_renewal_restores_it` in `tests/trust/test_state.py`, on simulated clocks. No virtual machine
was tried.
