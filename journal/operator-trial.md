# Following the guides on separate hosts

## Problem

The guides had been tried on loopback, as root, and the systemd units had never run.

## Method

Network namespaces with no route out, each with its own `/var/lib/shardex` and `/etc/shardex`: three service hosts, the
operator, a volunteer with a public address, and a volunteer and publisher behind an nftables NAT. The package was
installed into `/opt/shardex` with Debian's Python, and the model was SmolLM2-135M.

systemd was not running on that machine, so the units have still not run under it. They pass `systemd-analyze verify`
(252). Each `ExecStart` line ran through `setpriv` as the user `shardex`, with the unit's capabilities, umask and empty
environment, a private `/tmp`, no `/home`, and everything read-only except its state directory. `LimitNOFILE`,
`PrivateDevices`, `KillMode` and `Restart` were not exercised.

## What failed

| Finding | Fix |
|---|---|
| A rolling restart as documented failed 2 of 26 chats. A gateway logs its lease seconds before it listens, so both were down at once. | It logs `API is serving`, and the guide waits for that. |
| After `revoke --service`, commands still sent their key to that gateway, and got 503. | Its URL is deleted from the cluster file. |
| A restore lists a revoked gateway again. The revocation itself returns. | Documented. |
| `store init` created the operator's directory with mode 0755. Its files were 0600. | `init` sets 0700. |

## Decisions

**The address that others dial.** A member could name any host. Comparing the name with the connection's address needs a
DNS lookup in the tracker, and a second lookup by the dialler may differ. Substituting the connection's address needs
none, and behind NAT it is the router that forwards the port. Substituting always would break members on the operator's own
network, which outsiders reach at another address, so only public addresses are substituted. In the trial, a member that
advertised another host was dialled at its own address.

**Revoking a service.** One more kind of revocation reuses the leases, the push and the restore path, and each node
refuses the key in one place, its endpoint. It cannot cover a coordinator, which holds the authority's key, or the shared
store credentials. Credentials per service would need etcd's user management, and were not built.

**Grants to unknown accounts.** The first version refused them. That broke the example of version 0.1.0, which grants
before any key exists, so a terminal is asked and a script is warned.

**Start-up of commands.** Of the 0.7 s of CPU that `shardex status` took, aiohttp's import was 0.33, and Typer with
Pydantic 0.21. Suspending garbage collection during imports and freezing the modules took it from 0.87, 0.67 and 0.73 s to
0.52, 0.39 and 0.57 s, alternated on a busy core. A second HTTP client on `urllib` would save aiohttp's share, but would
duplicate the failover and error handling.
