# A member with the wrong key was active, and dropped every job

**Found by** a model-run test of members. With one bit of `identity.key` flipped, or another member's key copied in, every request failed
while health was "ok".

**Cause.** Peers knew the member by its certificate, while it checked tickets against `identity.key`. Nothing compared them.

**Fix.** A node refuses to start, and names both files and the remedy. It does not enrol again by itself, which would overwrite the
certificate's copy of the intact key.

**Cost.** Moving into a used directory needs `certificate.pem` deleted.

**Tests.** `test_node_refuses_a_key_that_does_not_match_its_certificate`. The script passes.
