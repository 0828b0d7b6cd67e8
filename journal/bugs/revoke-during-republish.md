# Revoking the new version stopped the old one

**Found by** a model-run test of members. The new version of a name was revoked while the old one still answered. Every request got 410.

**Cause.** Revocation was evaluated for the name's newest manifest, and applied to both.

**Fix.** It is evaluated for each manifest. The name resolves to the previous one, for requests and for `fetch`, and the next `publish` keeps that
as its predecessor.

**Cost.** None.

**Test.** `test_revoking_the_new_version_keeps_the_previous_one` in `tests/coordinator/test_retirement.py`. The script on real processes passes.
