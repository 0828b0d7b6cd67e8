# `up` ignored or dropped `--set` values

**Found by** a model-run test of the operator's tools. `--set api_port` had no effect, and resuming with another `--set` turned a 1 GiB
limit into 31 GiB.

**Cause.** `up` assigned ports after the settings, and replaced the saved settings as a whole.

**Fix.** It applies `api_port`, refuses the keys that it must assign, and merges by key. Two related mistakes were found by reading: a
relative `--model` was resolved from each run's working directory, and `join-many` matched members to lines by index, so an edited file's
new invitation was ignored.

**Cost.** None.

**Tests.** `tests/cluster/test_options.py`. The script passes.
