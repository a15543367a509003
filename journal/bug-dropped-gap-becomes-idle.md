# A dropped start becomes idle time once the encoders are removed (T27-1)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix of T9-2a](bug-undated-show-limits.md) is incomplete.
- **Symptom:** The spools dropped the first 11 s of a stage with `initial_state = "live"`. After both encoders were removed, or returned with empty disks, the gap disappeared permanently, the show's ID changed, and `export` exited 0. No reported frame was lost.
- **Cause:** `StageHistory::list_idle_candidates` returns ranges that overlap a stored `Dropped` event. No remaining encoder has captured them, so `IdleDetector` commits an `Idle` event, which overrides it.
- **Fix:** None. It was found too late for an attempt.
- **Test:** `ADroppedStartStaysAGapAfterTheEncodersAreRemoved`, an expected failure. It does not cover empty disks.
