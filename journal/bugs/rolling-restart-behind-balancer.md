# A rolling restart refused every request behind the guide's load balancers

**Found by** a model-run test of the operator's tools. The second gateway was stopped once the first logged `API is serving`. HAProxy then answered 503 for 2 to 3 s, and nginx 502 for 7 to 9 s.

**Cause.** The guide's settings kept the restarted gateway marked down, for two checks 2 s apart or for nginx's `fail_timeout`.

**Fix.** In the guide, HAProxy lists each gateway again as an unchecked backup, and nginx has `max_fails=0`. `rise 1 downinter 100ms` only shortened the interval: 1 of 164 requests still failed.

**Cost.** nginx now tries a gateway that is down for its share of the requests, so one whose machine is silent delays them by `proxy_connect_timeout`.

**Test.** None in the suite, which has no load balancer. With HAProxy 2.6 and nginx 1.22, the same restart failed no request in three and two runs.
