# An upgrade changed what an old recording had on air (T9-3)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** If the last command on 0.1.0 preceded the encoders' start, an on-air show exported as off air after the upgrade, or a rehearsal as on air.
- **Cause:** That release dates such a command 1 µs after the previous change, and keeps no list of changes. The history took the time as exact.
- **Fix:** A change without a known predecessor starts no period, so the marks in the segments decide until the next command.
- **Cost:** An unreported end of a show that is live throughout the upgrade is no gap.
- **Test:** `TheChangeTimeOfAnEarlierReleaseOverridesNoMarkOfTheRecorder`.
