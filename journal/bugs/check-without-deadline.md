# A check stayed open for as long as a slow pair liked

**Found by** a model-run review of the journal. In the audit simulation, with a move every 3 s and a crash every 20 s, a span's check stayed open for 1,400 s.

**Cause.** A withholding pair could send wrong bytes at 32 KiB/s. A span needs three failed rounds, and each adoption starts them again, so few incarnations lasted long enough.

**Fix.** Fetches have a [deadline](../deadlines.md), which the simulation now models. The longest check of each of 8 seeds, in that scenario:

| Strategy | Before | After |
|---|---|---|
| A pair withholds | 116 to 686 s | 33 to 106 s |
| Likewise, below the span's tolerance | 193 to 965 s | 32 to 497 s |

The rest of the time comes from the crashes, which no member causes.

**Remainder.** A check still waits while no replica has the memory for it. Only an operator causes that, and [no deadline can end it](unbounded-buffers-and-checks.md) without paying an unchecked job.

**Tests.** Those of [the trickling screener](trickling-screener-locks-out-honest-members.md).
