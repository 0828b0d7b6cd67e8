# A first token with a near-zero embedding got 503

**Found by** a model-run test of models, with an embedding of about 1e-21. The error named an honest member, and no retry could succeed.

**Cause.** `min_input_rms` was 1e-6 for every model, and only rows of exact zeros were exempt.

**Fix.** If an embedding has a non-zero RMS below 1e-5, `publish` sets the limit to 1e-26. Both range checks now measure rows whose float32 squares
underflow. The limit stays 12 decades above the subnormal values, on which hardware differs. In a one-off run of 2,400 crafted inputs, four fifths
from 1e-26 to 1e-12 and the rest from 1e4 to 1e8, on small models of four families, neither a drifting member nor one that flushes subnormal values was
convicted or left unverified. That run missed [near ties between tokens](tiny-row-frames-last-member.md).

**Rejected.** Sending such rows as zero: each RMSNorm multiplies them by 1 / sqrt(epsilon), so a deep model's answer depends on them. Changing the meaning of
the field, which would change the verdict on saved evidence.

**Cost.** As for [large activations](large-activations-refused.md). A state between 0 and 1e-26 is still refused.

**Test.** `test_chain_answers_as_transformers_and_passes_the_judge[tiny embedding]` and `test_honest_member_passes_and_a_skip_fails_across_the_widest_range` in
`tests/model/test_input_range.py`. The script on real processes passes.
