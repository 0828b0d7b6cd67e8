# `api-authority.pem` can verify hosts that are no gateway's

**Open.**

**Found by** a model-run review, and shown with curl and Python by a model-run test of the operator's tools. It takes the operator's key, and a client that trusts the file for other sites too.

1. If one gateway's host is a subdomain of another's, every sibling is accepted. In RFC 5280, a permitted name includes its subdomains, and an exclusion overrides any permission.
2. A certificate without `subjectAltName`, whose common name has no dot, is accepted for that name. OpenSSL applies DNS constraints only to a common name with a dot.

| Tried, with OpenSSL | Result |
|---|---|
| One root for each host, in one file | Siblings are refused, but so is every gateway except the first: OpenSSL takes the first root of that name, and does not try another. |
| A constraint on the subject, `CN=shardex gateway` | `CN=intranet` is refused, but `CN=shardex gateway, CN=intranet` is within that subtree, and is accepted. |

**Left to try.** For the first case, roots of different names with a cross-certificate in each gateway's chain. For both, a file that holds only the gateways' own certificates; every renewal would then need a new file at every client.

**Tests.** The two expected failures in `tests/trust/test_api_certificates.py`.
