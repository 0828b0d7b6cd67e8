# Removing a gateway hid its audit seeds

**Found by** a model-run test of the operator's tools. After `service remove`, `/v1/audits/epochs` gave 404 for that gateway, even for published seeds.

**Cause.** The route accepted only the IDs of registered gateways.

**Fix.** It accepts any ID that has epochs. The last seeds appear as for [any lost gateway](lost-gateway-never-publishes-seed.md).

**Cost.** None.

**Tests.** `test_seeds_of_a_removed_gateway_stay_listed` in `tests/api/test_access.py`. The script on real processes passes.
