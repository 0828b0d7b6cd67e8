# After the upgrade, commands sent the admin key in plain text

**Found by** a model-run test of the operator's tools. After the changelog's HTTPS step, `cluster.json` listed the gateway's `http://` URL first.
Four commands failed, and six captured packets held the admin key.

**Cause.** `provision gateway` derived the previous URL from the saved configuration by the new rules, which give `https://`.

**Fix.** It compares URLs without their scheme, and refuses an `http://` `api_url` for a gateway that serves HTTPS. Members' and users' cluster
files have the old URL too, and no command of the operator reaches them. So the client first sends a keyless request to an `http://` URL, and
tries the next URL if the port closes the connection.

**Cost.** One more request per command on plain HTTP. Other clients, such as the OpenAI SDK, send their key to whatever URL they are given.

**Tests.** `test_provisioning_a_gateway_for_https_deletes_its_plain_http_url` and `tests/cluster/test_api_client.py`. The script passes.
