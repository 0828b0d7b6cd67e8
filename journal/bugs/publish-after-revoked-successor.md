# Another signer could take a name after one version was revoked

**Found by** a model-run test of suspected losses. After the newest version was revoked, another publisher took the name, and its clients with it.

**Cause.** Any revocation of the name's newest manifest freed the name.

**Fix.** Only `unpublish`, or revoking the signer, frees it. That also holds if every version is revoked, since clients still send the name.

**Cost.** An operator who wants to take a name from an unwilling publisher must revoke that publisher.

**Test.** `test_revoking_a_version_does_not_free_the_name` in `tests/coordinator/test_retirement.py`. The script on real processes passes.
