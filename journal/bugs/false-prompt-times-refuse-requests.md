# One member's reports of a single term moved a model's estimate far past its bound

**Found by** a model-run review of the cost model. One member of four reported only one term, such as prompt rows. Offline, estimates moved up to 13 times higher or 28 times lower, although the manual promised a factor of 2.
On real processes, 15 s after the false reports had ended, 8 of a burst of 48 long prompts were admitted, against 24 with the fix. While a member lies, its own cost factor also limits its routes, as a slow member's does, and that remains.

**Cause.** A report corrects each term by that term's share of the report. A liar gives one term all of its weight, and honest reports with a small share of it do not move it back.

**Fix.** Of the latest 3 counted reports (5 in a chain of 8), only the one with the median ratio is applied. They are from different members, so an extreme one has no effect.

| Option | Why not |
|---|---|
| Limit each share to the other reporters' | The liar's zero shares still move the other terms. |
| A median for each term | A liar's constant side biases it, and the terms drift apart. |

**Cost.** A new model's first correction comes two reports later. **Remainder.** A liar that tracks the estimate can be the median, with a ratio between two honest members'. Chains of under 4 blocks apply every counted report, as before.

**Test.** `test_reports_of_a_single_term_do_not_move_the_cost_model`.
