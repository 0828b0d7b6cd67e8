# One member took all 128 shard links of a replica

**Found by** a model-run test of peers' input. With one idle link per file held open, `fetch` and `publish` failed after 120 s.

**Cause.** Links went to whoever came first, and an idle one lasted 180 s and could be opened again at once.

**Fix.** At the limit, an inbound link or an introduction replaces a link of a peer that has at least two more than the newcomer, or one that has
been idle for 30 s. A link with an accepted chunk is not idle: behind a low upload limit, replacing those would let no chunk finish.

**Rejected.** A fixed limit per peer. A replica that refills its disk rightly uses every link of an otherwise idle one.

**Cost.** A replaced peer dials again. 128 cooperating members that each renew one link every 30 s can still fill an origin.

**Test.** `test_idle_links_give_way_to_a_downloader_and_to_an_outbound_only_source` in `tests/swarm/test_attacks.py`.
The script on real processes passes; `publish` took 1.0 s and `fetch` 3.0 s.
