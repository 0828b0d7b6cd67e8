# A device on the LAN exhausted a member's memory

**Found by** a model-run test of members behind home routers. A description without an end took a member with a limit of 400 MiB to 770.

**Cause.** The library's requester reads a whole response.

**Fix.** `BoundedRequester` reads 1 MiB of a device's descriptions in all, or of one reply. It decompresses nothing, and follows no redirect and no URL of another host.

**Test.** `test_device_can_neither_send_much_nor_name_another_host` in `tests/member/test_port_mapping.py`.
