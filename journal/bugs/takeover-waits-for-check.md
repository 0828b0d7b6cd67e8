# After a scheduler's crash, a model was down for as long as a check took

**Found by** a model-run test of recovery. With one holder per block and paused replicas, every request got 429 for 50 s.

**Cause.** No row said how many jobs had followed an adopted check, so its member got none until the verdict.

**Fix.** Each window keeps a [reserve](../window-reserve.md) of 64 jobs, whose use is stored. That page has the costs.

**Remainder.** A sole holder still waits after those 64, as it does without a crash. It gets no reserve if the check belongs to a close or a moved stream, and its scheduler changes again before the verdict.

**Tests.** `test_only_holder_works_past_an_adopted_check_until_its_reserve_is_spent` and the three after it, and `tests/gateway/test_window_schedules.py`. The script on real processes passes.
