# Following the guides on separate hosts

## Problem

The guides had been tried on loopback, as root, and the systemd units had never run.

## Method

Network namespaces with no route out, each with its own `/var/lib/shardex` and `/etc/shardex`: three service hosts, the
operator, a volunteer with a public address, and a volunteer and publisher behind an nftables NAT. The package was
installed into `/opt/shardex` with Debian's Python, and the model was SmolLM2-135M.

That trial had no systemd; [a second one](#under-systemd) did. The units pass `systemd-analyze verify`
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

## Under systemd

Four `systemd-nspawn` containers of Debian 12 (systemd 252, Python 3.11.2, etcd 3.4.23) shared four cores and a private
bridge. They ran the units unchanged, with nine members, one of them `shardex@member`. The host capped `LimitNOFILE` at 20,000.

| Trial | Result |
|---|---|
| Restart each of the 10 units in turn, then SIGKILL each, under `short` on `tiny` at 30/s | 3,300 of 3,300 on time and right |
| Certificates shortened to 40 s and renewed every 10 s, and 4 HTTPS renewals per gateway on port 443, at 50/s for 80 s | 4,000 of 4,000; a member reconnected after the first certificates had expired |
| Back up, empty all three store nodes, restore | The balances of the backup; a later grant was gone; all members returned |
| Boot a host 6 s before its address exists | The store's unit failed three times, and then everything served |
| Stop a gateway during requests of 55 s | It closed them after 10 s. The guide now says so. |

## Stopping a member during a long request

At scale, members still ran 30 s after SIGTERM. That is within the bound of 60 s, and a median `full` request took 12 to
16 s there. But the bound itself lost credit: the member exited without signing its running jobs. With two requests of
1,300 tokens on SmolLM2-135M, one run each:

| Drain | The member's credit | Answers |
|---|---|---|
| Exit at 60 s | 0 and 0, for about 1,120 and 1,110 positions | unchanged |
| Fail the jobs at 40 s, and stay for their receipts | 883 and 829, for as many positions | unchanged |

The second uses the existing `JobFailed` message. `join-many` also sent SIGKILL once no member had exited for 10 s; it now
waits for the drain.

A gateway starts the checks of a failed attempt only when the whole request commits, so the member may have exited by then.
Its neighbours supply the tensors. If a neighbour on a direct edge has exited too, a drawn job is unverifiable, and since it
now has a receipt, it is fined as well as supervised. So a gateway now fetches the evidence of a failed attempt's drawn jobs
if the request still runs 2 s later. Fetching at once would add to the CPU peak that follows a mass failover.

A first version logged abandoned jobs in `except TimeoutError`, and the line never appeared: in a task that was already
cancelled, `asyncio.timeout` of Python 3.11.2 raises `CancelledError`.

## The upgrade from 066d9f5

The changelog's steps were followed with installed packages, on three addresses of one network namespace and two cores. The co-op that 066d9f5 made had etcd, two
cells, HTTPS, SmolLM2-135M and eight members with pending credit. It had no open check or dispute; `tests/upgrade` covers those. This was one model-run trial, at `51606e73`.

| Step | Result |
|---|---|
| The upgrade | The store served after 3 s, the services after 16 s more, and the first request after another 28 s. Its greedy answer and its price were unchanged, and every balance differed only by that request. |
| Old keys | The API keys, a member's claimed key and the old `api-authority.pem` still worked. |
| Afterwards | The volunteer guide, both rotations, and a restore of the backup that 066d9f5 wrote all worked as written. |
| `shardex up --cells 2` | It resumed with two gateways, the same balance and the same answer. |

No step failed, but one named no command, and the table of breaks mixed 16 rows for 066d9f5 with those for earlier commits. The changelog now separates them.
