# A paused coordinator repeated a `publish`, and undid a later command

**Found by** a model-run test of the operator's tools. `publish` timed out on a paused coordinator and succeeded on the other. After a later
`unpublish`, or a `publish` of the earlier version, the first coordinator resumed, and the withdrawn version answered again.

**Cause.** The call was idempotent, but not ordered: its late copy could not be told from a new command. `unpublish` had the same fault, and so
had `api-key claim`, whose late copy would revive a replaced key and delete the current one.

**Fix.** The store holds the ID of the last command for each model name and each member's key (`registry/commands.py`). A command first reads it, and
its transaction applies only while it is unchanged. A copy of the last command succeeds without a write, so a repeated `unpublish` no longer reports
"not published". A claim is now one transaction. The other calls that write are safe when late: enrolment binds an invitation once, revocations
only accumulate, and a stale capacity prompts the member's next report.

**Rejected.** A deadline in the request fails if the pause follows its check, and needs equal clocks. A condition on the model's row misses a name
that was published and unpublished again.

**Cost.** One more call per command, and one small row per name and per member that claims a key. Of two simultaneous commands for one name, one is
refused and must be repeated.

**Tests.** `tests/coordinator/test_late_commands.py`. The script passes in both cases.
