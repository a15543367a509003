# An end that 0.1.0 stored hides a gap, or adds a dropout (T17-6, T17-7, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** If 0.1.0 dated the end too early, a .wav export omitted a real gap and exited 0. If it dated it right, the time after it was
  a false dropout.
- **Cause:** The fix of T13-4 removes the gaps after such an end, but not its dropouts, and the record does not show whether its time is
  right.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `AnEarlyEndOfAnEarlierReleaseHidesNoGapOfTheSound` and `EndedTimeOfAnEarlierReleaseIsNoDropout` are expected failures.
