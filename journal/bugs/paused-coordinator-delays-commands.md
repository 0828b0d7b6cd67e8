# A paused coordinator delayed a member's commands

**Found by** a model-run test. With one of two coordinators paused, `api-key claim` took up to 81 s, and `status --data-dir` showed
no credit in 5 of 6 runs.

**Cause.** A command waited 20 s for each handshake, and listed each coordinator twice: from its configuration, and from its last lease.

**Fix.** Each address is dialled once, and after 2 s without a connection the next one is dialled too. Calls still go to one coordinator at a time.
Enrolment does not overlap its dials, because hundreds of nodes may be queued for a handshake.

**What remains.** If the running coordinator refuses, as it does a second claim within 60 s, the command waits for the paused one and prints that error.

**Cost.** Some handshakes are begun and not used.

**Test.** `test_command_does_not_wait_for_the_handshake_of_a_paused_coordinator` in `tests/coordinator/test_enrolment.py`. The script passes; each command took under 3 s.
