# An upgrade changed what an old recording had on air (T9-3, T13-4)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** If the last command on 0.1.0 preceded the encoders' start, an on-air show exported as off air after the upgrade, or a rehearsal as on air.
- **Cause:** That release dates such a command 1 µs after the previous change, and keeps no list of changes. The history took the time as exact.
- **Fix:** A change without a known predecessor starts no period, so the marks in the segments decide until the next command.
- **Cost:** An unreported end of a show that is live throughout the upgrade is no gap.
- **Regression (T13-4):** A later tester (a model) found that the time after such an end became a gap if an encoder recorded a second after the upgrade.
  That time is now no gap, although it corrects no marks (`TheTimeAfterAnEndOnAnEarlierReleaseIsNoGap`). If the end was dated too early, `list` therefore
  omits the show's later gaps; by reading, `export` and `verify` report them as dropouts.
- **Test:** `TheChangeTimeOfAnEarlierReleaseOverridesNoMarkOfTheRecorder`.
