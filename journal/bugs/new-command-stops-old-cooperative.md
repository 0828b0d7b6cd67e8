# One command of a newer release stopped a running co-op

**Found by** a model-run search of other projects' bug reports. An operator upgraded their own machine first, and ran `api-key create` or
`store backup`. On etcd, the value had a checksum marker that no earlier service decodes. On SQLite, opening the file migrated its schema.

**Cause.** Each format had a version, but nothing recorded which release's services use the store.

**Fix.** `store/versions.py` keeps one version for the store. Commands write only at their own. A service raises it once nothing has written
for 8 s; a coordinator's heartbeat is 2 s. SQLite's schema is migrated only under an exclusive lock, and commands read a temporary copy instead.

**Rejected.** A check per format: the next format would lack one. Dialling the registered services: a firewall would make them look stopped.

**Cost.** One read per command, and 8 s at the first start after an upgrade.

**Test.** `tests/store/test_versions.py`, and `test_nothing_changes_a_store_that_an_earlier_service_has_open` on each release's fixture.
