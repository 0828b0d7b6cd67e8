# With a million small keys, a restarted store node never rejoined

**Found by** a model-run review of the store, with a database of 142 MB, 1.7% of the quota.

**Cause.** A `REJOIN` waits for an inspection of both peers, whose timeout assumed 10 MiB/s. Small records took 18 microseconds each, or
7.8 MB/s. A scan runs to its end after a timeout, so each retry shared the interpreter with the earlier ones, and was slower still.

**Fix.** The timeout assumes 128 KiB/s. It only has to end a wait for a guard that hangs during a scan: the connection already detects a lost one.

**Cost.** Such a guard delays the next comparison for longer, by 8 s per MiB.

**Test.** `test_inspection_waits_for_a_slow_scan_of_small_records`. The script passes: with 3 million keys (413 MB), the restarted node served after
125 s on busy cores. Before the fix, it had not after 270 s.
