# A replaced gateway's ID stayed registered

**Found by** a model-run test of the operator's tools. After a gateway was provisioned again at its address, `service list` showed both IDs,
although the guide says that the new one replaces the earlier.

**Cause.** Registration replaced only coordinators and replicas. The earlier gateway still counted in the division of its cell, and a check that
needs its evidence waits for as long as it is registered.

**Fix.** Every service replaces the earlier ID of its role and address, whatever that one's cell or URL.

**Cost.** Such a check now ends without a verdict, as after `service remove`.

**Test.** `test_gateway_replaces_only_the_earlier_id_of_its_address`.
