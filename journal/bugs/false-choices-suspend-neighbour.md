# False choices beside correct states suspended an honest neighbour

Found by a model-run review of [the new rows](../expert-routing.md#naming-the-experts). A member computed correct states, sent zeros as its choices, and withheld its edges. Its honest neighbour had lost its own copy. Both were suspended.

**Cause.** A span check verified the claimed experts first, while the check of one job ignores them if the states match. So the member could fail any span, and no evidence could convict it.

**Fix.** A span is first replayed with the replicas' own experts, and follows the claim only if the states differ.

**Cost.** A span in which a tie flipped takes one more replay. There, false choices still cause a suspension, which ends once the honest member supplies its edges.

**Test.** `test_false_choices_beside_correct_states_fail_no_span` in `tests/audit/test_expert_routing.py`.
