# Reusing `--output-dir` gave two machines one identity

**Found by** a model-run test of the operator's tools. Two replicas registered as one, with health "ok". When that one was lost, checks
stopped.

**Cause.** `provision` kept the directory's identity for any address.

**Fix.** It refuses another address, unless `--move` says that the service moves.

**Cost.** Moving a service needs the option. Copying one directory to two machines by hand is still not detected.

**Tests.** `test_provisioning_another_host_into_one_directory_needs_move`. The script passes.
