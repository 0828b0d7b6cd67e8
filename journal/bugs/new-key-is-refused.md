# A key got 401 just after it was created

**Found by** a model-run test of members, in 2 of 3 immediate uses of `api-key claim`.

**Cause.** The gateway's mirror follows a deletion by up to 0.2 s, and a missed write by 2 s.

**Fix.** A request with an unknown key waits for a shared read of the keys, after the pacing of keyless requests.

The first fix skipped that read after a long pause of the gateway, which a model-run test found.

**Cost.** A 401 takes one store read. Without the store, the answer is [503](new-key-refused-without-store.md) after 3 s. Unknown keys can keep a gateway reading for a tenth of the time.

**Test.** `test_key_works_as_soon_as_it_is_created` in `tests/api/test_access.py`.
