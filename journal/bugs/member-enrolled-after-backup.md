# Members that enrolled after a backup were locked out

**Found by** a model-run test of the operator's tools. After a restore, such a member worked until the next rotation, and was then refused
for good. `join NEW_INVITATION` ignored the invitation, or told it to abandon its key. A publisher could not publish.

**Cause.** An enrolled directory never took a new invitation, and could not tell a rotated authority from another co-op.

**Fix.** `join` and `publisher-key enrol` redeem a new invitation for the existing key, and save it only if that succeeds. The directory's
own authority authenticates the coordinator, which accepts a successor and no other co-op. A member whose enrolment is refused exits and
says to ask for an invitation.

**Rejected.** Letting a valid certificate register its invitation again: certificates made with a stolen authority would then survive the
rotation.

**Cost.** Those members need a new invitation from the operator.

**Tests.** `test_member_that_the_store_has_lost_takes_a_new_invitation`, `test_invitation_to_another_cooperative_changes_nothing`. The
script needed a new admin key. The script passes.
