# The environment overrode `join --set`

**Found by** a model-run test of the operator's tools. `SHARDEX_NODE_MEMBER_NICENESS=19 shardex join --set member_niceness=15` ran at 19.

**Cause.** `join` only saved its options, and then loaded the file under the environment.

**Fix.** It passes them as overrides too. `up` and `join-many` had the same mistake, and now remove the variables for their `--set` keys.

**Cost.** None.

**Tests.** `test_join_options_override_the_environment`. The script passes.
