# Deleting a recently used limited key stranded its remainder

**Found by** a model-run test of the ledger: 1,740 of 9,928 returned, and the printed recovery command got 404.

**Cause.** The deletion moved only what no gateway held, and left the rest to a command that needed the owner to have a key.

**Fix.** The rest follows by itself, when the gateway returns it after 30 s, so the command is no longer printed. `refund-to-deleted-key.md` has
the mechanism, its cost and its test. The script on real processes passes.
