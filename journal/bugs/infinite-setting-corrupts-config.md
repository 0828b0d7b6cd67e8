# An infinite setting corrupted `config.toml`

**Found by** a model-run test of the operator's tools. `provision --set first_token_deadline_s=inf` exited 0 and wrote `Infinity`, which is not
TOML, so no command could read or repair the file.

**Cause.** Two deadlines had no upper bound, and values are saved in their JSON form.

**Fix.** Both must be finite. Saving TOML's `inf` would not do: token 0 is due after `0 * token_interval_s`, which would be NaN.

**Cost.** None; any finite value is still accepted.

**Test.** `test_invalid_value_is_refused_with_its_key`. The script passes.
