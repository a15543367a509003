# An estimated hold hides a show's missing end (T27-2)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix for estimated ends](undated-show-limits.md) is incomplete.
- **Symptom:** The venue was cut off for a show's last 14 s, all nodes stopped, etcd was lost, and `stage hold` ran with only the control node up. No gap was listed, and `export` exited 0 with 182 of 604 frames. `stage ended` made the gap appear, and the encoders' return restored the frames.
- **Cause:** `StageHistory::list_open_ends` adds a gap only if the estimated state is `Ended`, or the next show starts within 3 s.
- **Fix:** An estimated hold has an open end too. An estimated rehearsal starts a show, so it had one already.
- **Rejected on reading:** Only for recordings that ended before the command's wall time. A control node whose clock is behind would hide the gap again.
- **Cost:** While the stage records during such a hold, the show reaches 3 s past its last report. `replay list` took 1.4 to 2 s instead of 0.2 s,
  and `export --allow-gaps` names those 3 s as a gap. The next dated command ends that.
- **Not changed:** Until a command ends or holds the stage, such a show counts as in progress and lists no missing end, as when etcd is intact.
- **Tests:** `AnEstimatedHoldInARebuiltStoreHidesNoMissingEnd`, `AnEstimatedHoldAddsAGapOnlyAfterLiveTimeAndUntilItIsDenied`.
- **Real processes:** `export` exited 0 with 181 of 453 frames before the fix. It now exits 1 until the encoders return, and then writes all 453.
