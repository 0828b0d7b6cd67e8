# The status page lost its answer with its gateway, and froze without a notice

**Found by** a model-run test of the page in a browser.

**Causes.** The page did not send `Shardex-Redirect`, so behind a load balancer one gateway could be both halves of its stream. It took a balancer's
normal end of a crashed response for the answer's end. It did not repeat a request that broke before its headers, had no timeout for those headers,
and gave up after 30 s of 503, although a hold outlasts an outage. Nothing was shown while it waited, and a failed lookup of the cost was final.

**Fix.** The page follows every rule of `docs/api.md#resuming` at its own origin. After a 421 it asks the balancer again, up to 8 times. It shows a notice while it
waits or reconnects. If no gateway answers, it says so, bounds the cost, links to the page at other gateways, and looks the cost up again once one answers.

**Rejected.** Calling the other gateways' own URLs. The page's `Content-Security-Policy` allows only its own origin, and would have to list them.

**Open.** At one gateway's own URL, the answer ends if that gateway also schedules it, or stays down for 30 s. Every try after a 421 would reach the same gateway, so the page asks for none.

**Left to try.** List the gateways' URLs in the `Content-Security-Policy`, and resume there. The browser must then trust each one's certificate.

**Cost.** One request for `/v1/gateways` per refresh of the accounts, and one round trip per 421.

**Tests.** `tests/e2e/test_status_page_failover.py`, which kills real gateways. Its expected failure, `test_answer_at_the_url_of_its_scheduler_outlives_a_restart`, shows what is open.
