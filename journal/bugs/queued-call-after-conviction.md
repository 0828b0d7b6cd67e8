# A tool call that waited for a slow client was completed after its member's conviction

**Found by** a model-run test of recovery. A client read nothing until 10 s after the conviction, and then got valid arguments and `finish_reason: "tool_calls"`.

**Cause.** The members were tested when the closing brace was queued. Before writing a queued event, the stream tested only the manifest and the lease.
The brace that the start of a second call releases had the same gap.

**Fix.** Each write that completes a call carries a test of its members, which runs immediately before the write. It covers the latest attempt's members, and all earlier ones that were not yet convicted:
the tokens of the others were computed again. The stream then ends with an error, and the sent tokens are charged.

**Cost.** None measured; streams without a call do no more work.

**Test.** `test_queued_call_is_completed_only_without_a_conviction` in `tests/api/test_convicted_calls.py`.
