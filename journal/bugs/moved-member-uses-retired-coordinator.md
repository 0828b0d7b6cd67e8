# A moved member dialled only a retired coordinator

**Found by** a model-run test of the operator's tools. It had been moved with the two documented files, after its invitation's coordinator
was replaced.

**Cause.** The current addresses were only in `trust.msgpack`.

**Fix.** A member adds them to `invitation.txt`. Invitations are compared by their secret, so the original text still counts as saved.

**Cost.** A copy of the file from before the change needs a new invitation.

**Tests.** `test_saved_invitation_follows_the_coordinators`. The script passes.
