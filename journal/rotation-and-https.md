# Rotating the authority, and HTTPS by default

A lost coordinator meant a new co-op, and the operator guide's gateway sent keys over plain HTTP.

| Choice | Rejected | Reason |
|---|---|---|
| The old authority certifies the new one; members redeem their saved invitation again | A notice that each volunteer pastes | 6,000 volunteers would not. A thief on the path can race the operator, but could impersonate the co-op before as well; the fingerprint in `status` shows who won. |
| | An offline root | It closes that race, but existing co-ops have none, and their members could learn it only from the key that may be stolen. |
| Coordinators accept no old certificate | An overlap | The thief can issue old certificates for any role. Enrolment proves the key that the invitation is bound to. |
| A node enrols again when the coordinator's issuer differs from its root | Whenever it has no lease | Each outage would add an anonymous handshake and a store read per member. |
| The store's certificates are replaced while it is stopped | Two trusted authorities during a rolling restart | That takes three rounds of restarts, during which the stolen credential works. |
| The HTTPS authority is a P-256 key derived from the co-op's | The Ed25519 authority | Browsers refuse Ed25519. A derived key needs no backup, and coordinators can give members its root. |
| `provision` issues the HTTPS certificate | Gateways request it | A gateway could then obtain one for any host. |
| `api-authority.pem` has name constraints for the gateways' hosts; a cluster file's root of the same key has none | Constraints in both | The proxy would have to fetch a new root from a gateway whenever one is added. It trusts the root only for URLs that the co-op names, so that would protect no other site. |
| | Constraints in an intermediate certificate | A thief of the root's key would sign another. |
| A gateway's certificate names only the host of `api_url` | Its `--address` too | Every name must be permitted, so clients' roots would refuse a new gateway behind their load balancer. |

The first design forgot that saved revocations carry the old authority's signature: a coordinator would have crashed on a
store restored after a rotation. Coordinators now skip those, and members fetch new signatures after they switch.

Name constraints have two gaps. A gateway that is a subdomain of another leaves the other's subdomains permitted. OpenSSL does not constrain a common name without a dot, which some clients accept as a host name.

Not measured: thousands of members enrolling again at once.
