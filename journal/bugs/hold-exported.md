# A confirmed hold was exported as on air

ARCHIVE-4. Found by an independent tester (a model) of the archive.

- **Symptom:** A hold during an uplink outage was exported.
- **Cause:** Only the state that the encoder knew marked the frames.
- **Fix:** `export` and `broadcast` correct the marks from the history. Stored segments do not change. Clearing marks from the exact time of `stage live` exported a frame without its reference, so they stay for 1 to 2 s after it.
- **Test:** `StageHistory.AppliesAHoldThatTheRecorderMissed`.
- **Reproduction:** the tester's scripts passed in one run each.
