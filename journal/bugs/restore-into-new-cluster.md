# No command moved the store to other hosts

**Found by** a model-run test of the operator's tools. `store init` refused the operator's directory. In a new one, `init` created another
authority, and no member could connect.

**Cause.** The store's credentials and the co-op's authority share a directory, and only the former needed replacing.

**Fix.** `store init` accepts the directory if the nodes differ, and moves the earlier files to `previous-store-*`. The store's page has the
steps.

**Cost.** None.

**Tests.** `test_operator_directory_takes_a_store_on_other_hosts_and_keeps_its_authority`. The script needed `--keep-access`, as in those
steps. The script passes.
