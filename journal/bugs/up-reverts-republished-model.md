# Resuming `up` returned a republished name to its first weights

**Found by** a model-run test of the operator's tools.

**Cause.** `up` published its directories at every start, whatever `publish` had done since.

**Fix.** `up` records what it published in `published-models.json`. If the name has moved since, and the directory still gives that
manifest, it keeps the later version. Without a record, it compares with the name's oldest manifest.

A model-run test of the change found that `--members` then had to cover both versions of a moving name. It now covers the earlier one.

The same test found that a new signing key, or a release that includes another file, made the directory look changed. Only the weights are
now compared.

**Cost.** In that case the directory is hashed once more if it has changed.

**Test.** `tests/cluster/test_published_models.py`, and `test_resuming_keeps_a_republished_name_and_replaces_a_revoked_service` in
`tests/e2e/test_up.py`.
