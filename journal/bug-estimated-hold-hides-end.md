# An estimated hold hides a show's missing end (T27-2)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix for estimated ends](bug-undated-show-limits.md) is incomplete.
- **Symptom:** The venue was cut off for a show's last 14 s, all nodes stopped, etcd was lost, and `stage hold` ran with only the control node up. No gap was listed, and `export` exited 0 with 182 of 604 frames. `stage ended` made the gap appear, and the encoders' return restored the frames.
- **Cause:** `StageHistory::list_open_ends` adds a gap only if the estimated state is `Ended`, or the next show starts within 3 s.
- **Fix:** None. It was found too late for an attempt.
- **Test:** `AnEstimatedHoldInARebuiltStoreHidesNoMissingEnd`, an expected failure.
