# `service remove` dropped the URL of a gateway that had not started yet

**Found by** a model-run review of the fix for shared URLs. A successor was provisioned with a load balancer's URL, and the former gateway was removed before the successor started. The cluster file then had no URL.

**Cause.** The command counted only the URLs of registered gateways.

**Fix.** It also counts those of the provisioned gateways in the cluster file.

**Cost.** None.

**Test.** `test_removal_keeps_the_url_of_a_gateway_that_has_not_started_yet` in `tests/coordinator/test_service_revocation.py`.
