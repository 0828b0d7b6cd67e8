# A frozen monotonic clock extended a lease

**Found by** reading: it was a documented limit. A virtual machine that resumes from a snapshot continued its lease for up to 20 s, and could
serve a manifest that had been revoked meanwhile.

**Cause.** Only the monotonic clock timed the lease, and a hypervisor may leave the pause out of it.

**Fix.** The lease's clock also advances by each forward step of the wall clock, by 12 s at most. A backward step changes nothing. A resumed machine
that is cut off thus stops within 8 s of its time's correction.

**Tried first.** Counting the whole step. A model-run review stepped a connected node's clock by 30 s, and its streams failed.

**Remains.** Until its wall clock is corrected, the machine cannot know of the pause. A correction cannot be told from an honest node's step, so it
must leave time for a renewal.

**Cost.** For one renewal after a step, a node tolerates 4 s without a coordinator instead of 16 s.

**Test.** `test_forward_clock_step_leaves_only_the_time_for_a_renewal` in `tests/trust/test_state.py`, on simulated clocks. No virtual machine
was tried.
