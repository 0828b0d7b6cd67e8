# A replaced gateway's URL stayed in the cluster file

**Found by** a model-run review of the fix for shared URLs, which caused it. A gateway's directory was lost, and a new one was provisioned at its address. After a later change of `api_url`, commands still sent their key to the former URL first.

**Cause.** The cluster file listed gateways by node ID. The registry forgets a gateway that another replaces at its address, so `service remove` could not remove the entry, whose URL counted as shared.

**Fix.** The cluster file lists gateways by address, so a replacement overwrites the entry. No release had the former field.

**Cost.** A gateway that is provisioned and never started keeps its URL listed, until another is provisioned at its address or the file is edited.

**Test.** `test_former_url_of_a_replaced_or_moved_gateway_is_removed` in `tests/trust/test_api_certificates.py`.
