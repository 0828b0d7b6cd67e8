# A late `publish` follows an `unpublish` that was refused

**Found by** reading, in a model-run test of the operator's tools. A `publish` of a new name fails, because its coordinator is paused. `unpublish` on another
coordinator answers "not published". The first coordinator then resumes, and publishes the model. An `unpublish` after that succeeds.

**Cause.** `Registry.unpublish` raises before it commits, so the name's [last command](paused-coordinator-repeats-publish.md) is unchanged.

**Not fixed.** Both options were considered by reading, and neither was built:

- Recording the refused command adds a row for any name that a publisher sends. These rows are never deleted, and coordinators are exempt from the store's
  quota, so a publisher could [fill the store](manifests-fill-store.md). Requiring a stored manifest of that name would miss a coordinator that paused before it stored one.
- One row per signer is bounded, but a mistyped `unpublish` would then refuse that signer's concurrent commands for other names.

**Test.** `test_late_publish_does_not_follow_an_unpublish_of_an_absent_name` is the expected failure. It delays the request; no process was paused.
