# One crash left 25 s of a local stream unpaid and unchecked

**Found by** a model-run test of recovery. A cheater's first job was never drawn.

**Cause.** 492076e6 removed [the early record](gateway-crash-mid-stream.md) for all streams, although only a remote front end can replace it with a close.

**Fix.** A stream whose front end is its scheduler is recorded 1 s after a token, or 1 s per 20 running requests. Unlike at 066d9f5, the first record has that interval too, so a gateway with 500 requests writes nothing more. The first version stopped its timer when a slow reader paused, which a model-run review found.

**What remains.** A loaded gateway, or two that are lost together, still leave up to 25 s. A record per second for 100,000 streams is 13 times what the settler can apply. A log of checkpoints on the front end's disk would let a restarted gateway close its streams. It would put every prompt on that disk, and help only if the machine returns before [closes expire](close-expires.md). It was not built.

**Cost.** By calculation, at most 20 more records per second and gateway, each in a group commit.

**Test.** `test_stream_is_recorded_soon_after_its_first_and_later_tokens`, and the expected failure `test_crash_would_leave_no_sent_token_unpaid`, both restored in `tests/api/test_billing.py`.
