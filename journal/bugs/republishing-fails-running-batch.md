# Republishing emptied most choices of a running request

**Found by** a model-run test of clients. A request with 128 prompts was running when its model's name was published again. It ended with status
200 and 111 empty choices. After `unpublish`, 127 were empty.

**Cause.** Placement took a manifest's members away as soon as no name referred to it. A running job kept its block, but each choice is a job of
its own, 16 at a time. A failover during that time failed for the same reason.

**Fix.** Each gateway keeps a row of the manifests that it needs: those with an open request, and those that its own mirror still lets a request
resolve. The second part closes the race with a request that arrives just before the name moves. Placement keeps a retired manifest's members
until no row lists it. Revocation overrides that, and the row of a stopped gateway expires after 60 s.

**Cost.** One store write per gateway every 15 s. With `--immediate` and no spare member, the new manifest now waits for the old one's running
requests. A gateway that has just stopped delays a retirement by up to 60 s.

**Tests.** `tests/coordinator/test_retirement.py`, and `test_manifest_is_reported_in_use_until_its_last_request_ends` in
`tests/api/test_choices.py`. The script on real processes passes, with and without `--unpublish`.
