# Provisioning one gateway dropped a shared URL

**Found by** a model-run test of the operator's tools. One of two gateways behind a load balancer got a URL of its own. The cluster file and `api-authority.pem` lost the balancer's host.

**Cause.** `provision` works offline, and did not know the other gateways' URLs.

**Fix.** The cluster file lists the provisioned `gateways`. A URL stays while another gateway has it.

**Cost.** A gateway that an earlier release provisioned is not listed until it is provisioned again. So `provision` names each URL that it removes, and how to restore it.

**Test.** `test_only_a_client_of_a_new_url_needs_a_new_root` in `tests/trust/test_api_certificates.py`.
