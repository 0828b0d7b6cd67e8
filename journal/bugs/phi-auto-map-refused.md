# Phi-3 and Phi-4-mini were refused as their publisher ships them

**Found by** a model-run test of model files. `publish` refused their `auto_map`.

**Cause.** Every `auto_map` counted as custom code. Transformers ignores it for a family that it implements.

**Fix.** It is ignored if its model is the family's own class. It is still refused if it names another class, whose computation may differ, or
another repository, to which a fetched directory must not point.

**Cost.** None.

**Test.** `test_auto_map_of_phi_is_ignored` in `tests/model/test_published_settings.py`. The script on real processes passes.
