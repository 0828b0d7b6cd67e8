# Three stalling members kept a gateway from a model's files

**Found by** a model-run test of peers' input. The new model answered 503 for as long as the test ran.

**Cause.** A starved downloader asked the tracker for more only if it had a free link or could close one, and it never closes a link inside
a chunk, which may only be slow.

**Fix.** It then still asks for an origin, and for no member.

**Cost.** A downloader on a very slow link may open a link to every origin of its file.

**Test.** `test_links_that_stall_inside_a_chunk_do_not_exclude_the_origin` in `tests/swarm/test_attacks.py`.
