# A late `publish` follows an `unpublish` that was refused

**Found by** reading, in a model-run test of the operator's tools. A `publish` of a new name fails, because its coordinator is paused. `unpublish` on another
coordinator answers "not published". The first coordinator then resumes, and publishes the model. An `unpublish` after that succeeds.

**Cause.** `Registry.unpublish` raises before it commits, so the name's [last command](paused-coordinator-repeats-publish.md) is unchanged.

**Fix.** A refusal is recorded in one of 256 rows of its signer, chosen by the name's hash, and every command's transaction requires that row to be unchanged too (`registry/commands.py`).
A signer thus adds at most about 35 KB. One mistyped `unpublish` in 256 makes a concurrent command of the same signer ask to be repeated.

**Rejected,** by reading:

- Recording the refused command adds a row for any name that a publisher sends. These rows are never deleted, and coordinators are exempt from the store's
  quota, so a publisher could [fill the store](manifests-fill-store.md). Requiring a stored manifest of that name would miss a coordinator that paused before it stored one.
- One row per signer is bounded, but a mistyped `unpublish` would then refuse that signer's concurrent commands for other names.
- Rows that all signers share would let one publisher refuse everyone's commands.

**Tests.** `tests/coordinator/test_late_commands.py`. They delay the request; no process was paused.
