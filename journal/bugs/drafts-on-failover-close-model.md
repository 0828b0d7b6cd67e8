# A stream that failed over with drafts closed its model

**Found by** a model-run test of routing by job size. The stream began without drafts. Its failover had them, fitted no spool, and failed
after 60 s; meanwhile 40 of 40 other requests got 429.

The cause, fix, cost and test are those of [drafts that outgrow a spool](drafts-outgrow-member-spool.md).
