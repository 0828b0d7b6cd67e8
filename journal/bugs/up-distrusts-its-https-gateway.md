# `up` never became ready with `api_host` off loopback

**Found by** the first browser test over HTTPS.

**Cause.** Such a gateway serves a certificate of the co-op's API authority, and the readiness check trusted only the system's authorities.

**Fix.** It uses `api_authority_pem`, as the other commands do.

**Cost.** None.

**Test.** `tests/e2e/test_status_page_https.py`, whose co-op does not start without the fix.
