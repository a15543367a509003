# A dropped start becomes idle time once the encoders are removed (T27-1)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix of T9-2a](undated-show-limits.md) is incomplete.
- **Symptom:** The spools dropped the first 11 s of a stage with `initial_state = "live"`. After both encoders were removed, or returned with empty disks, the gap disappeared permanently, the show's ID changed, and `export` exited 0. No reported frame was lost.
- **Cause:** `StageHistory::list_idle_candidates` returns ranges that overlap a stored `Dropped` event. No remaining encoder has captured them, so `IdleDetector` commits an `Idle` event, which overrides it.
- **Fix:** No idle candidate overlaps a `Dropped` event.
- **The same mistake elsewhere:** Dropped seconds within exact live time had no such event, since they were a gap already. If they were the first two
  seconds of a show, at an estimated end, or in a gap of five minutes, only the encoders' disks kept them from becoming idle.
  `list_hidden_losses` now also returns what a spool dropped of any idle candidate.
- **Rejected on reading:** Subtracting the dropped seconds from a candidate. The rest of that gap could then become idle, which it did not before.
- **Cost:** One more event for such a gap. An `Idle` event that is already stored still overrides the drop.
- **Tests:** `ADroppedStartStaysAGapAfterTheEncodersAreRemoved`, `AShortDroppedStartStaysAGapAfterTheEncodersLoseTheirDisks`, `ALongGapWithDroppedSecondsNeverBecomesIdle`.
- **Real processes:** After `node remove` of both encoders, `export` exited 0 before the fix, and 1 with the gap after it.
