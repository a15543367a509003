# An export hid a missing on-air period

ARCHIVE-7. Found by an independent tester (a model) of the archive.

- **Symptom:** `export` reported no gap.
- **Cause:** A gap counted as off air if both neighbors were.
- **Fix:** A gap with live time in the history always counts.
- **Test:** `StageHistory.AnOnAirPeriodBetweenTwoHoldsIsNotOffAir`.
- **Reproduction:** the tester's scripts passed in one run each.
