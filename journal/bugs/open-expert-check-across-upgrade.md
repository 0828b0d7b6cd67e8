# A check of a mixture of experts that was open across the upgrade found no evidence

Found by a model-run review of [the new rows](../expert-routing.md#naming-the-experts). A co-op of de4456cf was killed with 14 open checks, and started again with the new code. None passed, and all six honest members were disputed.

**Cause.** Spools keep the rows that de4456cf wrote, with digests. The upgraded gateway asked for the size of rows with choices, so no copy matched its receipt.

**Fix.** An adopted check asks for the earlier size too, and the receipt's digest decides. A replica converts such edges as `audit verify` does, and no screener gets them. In the same upgrade, 19 of 19 checks
passed. A cheater with an open check was convicted, and after the members' spools were deleted, the spans passed.

The digests could [convict an honest member](colliding-expert-ties-convict-honest-member.md). So a converted mismatch convicts only if every digest has exactly one explanation, and is otherwise undecided.
A span has no weights with which to search, so its mismatch is always undecided, and an existing dispute stays. A whole chain's two outer edges can have the sizes of both formats. They are then read both ways, and pass only in today's.

**Cost.** If an adopted check of such a model gets a refusal or a wrong copy, it asks once more. A silent member is still awaited once. An honest job from before the upgrade stays undecided
if it flipped a tie and its inner edge is lost; `lift-suspension` pays it.

**Rejected.** Remembering the format from a route's first edge: two colluders could commit to an edge of the earlier size, and their honest neighbours' edges would then be missing.

**Test.** `tests/audit/test_routing_digests.py`.
