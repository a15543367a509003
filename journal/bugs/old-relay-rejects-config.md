# Enrolled relays of 0.1.0 could not start after the control nodes' upgrade (T9-1)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** They exited with "spool_duration_s = 0 is invalid".
- **Cause:** Control nodes send their formatted configuration, which had the new default.
- **Fix:** The key is written only if it sets a limit.
- **Cost and limits:** None.
- **Test:** `ConfigFileTest.WritesASpoolDurationOnlyIfItIsALimit` failed without the fix.
