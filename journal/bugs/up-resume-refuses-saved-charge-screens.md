# `up` could not resume a co-op that was started with `--set charge_screens`

**Found by** a model-run review of the upgrade from `e11171c`. `up` failed with an unknown configuration key, whatever its options.

**Cause.** Two fixes met: one removed the key, and the other made `up` keep the saved `--set` values.

**Fix.** `up` drops that saved key, as nodes do in `config.toml`. There is no cost.

**Test.** `test_resuming_drops_a_saved_setting_that_no_longer_exists`. The script passes.
