# A table update dropped the focus and closed an open reason

**Found by** a model-run test of the page in Chromium.

**Cause.** A changed table was replaced whole. Separately, a revocation's model was looked up among the current names, so it went blank once the
name was reused.

**Fix.** The focus and the open reasons are restored by their row's ID. A revocation's names come from the stored manifests.

**Cost.** None. A text selection in a changed table is still lost.

**Tests.** `test_table_update_keeps_the_focus_and_an_open_reason` in `tests/e2e/test_status_page.py`, and
`test_revocation_keeps_its_model_name_after_the_name_is_gone` in `tests/api/test_servable.py`. The bug has no script.
