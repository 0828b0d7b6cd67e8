# Replacing one store host ended the quorum

**Found by** a model-run test of the operator's tools. The steps for changing hosts were followed with two of the three hosts kept, and their data
directories with them.

**Cause.** The two disks still listed the old host. The new node added itself as a fourth member, which raised the quorum to three, and etcd refused
to join a cluster with a member that its flags lacked.

**Fix.** A joining node first removes each member that its configuration lacks. That member has certificates of the previous authority, so it cannot
vote. The steps now also say to empty the directories, without which `restore` refuses the store as not empty.

**Cost.** None.

**Test.** `test_node_on_a_new_host_replaces_the_member_of_the_old_one` in `tests/store/test_etcd_faults.py`. The script on real processes passes.
