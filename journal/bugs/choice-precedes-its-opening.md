# A choice was sent before the events that open the choices

**Found by** a model-run test of the clients. It took a fully verified stream with log probabilities and choices of unequal length.

**Cause.** The long choice took the opening events, and then yielded while it encoded its log probabilities.

**Fix.** A choice that may yield takes the opening last.

**Cost.** None.

**Test.** `test_short_choice_does_not_precede_the_opening_that_a_long_one_would_send` in `tests/api/test_choices.py`.
