# A rebroadcast stalled at a long hold

T21-3. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** A 90 s hold left the audience without sound for 17 s, over a link of five times the show's bit rate.
- **Cause:** The command downloaded each off-air segment, while on air, before the player skipped it.
- **Fix:** It omits the seconds that the stage's history shows to be entirely off air. The history cannot decide a configured initial
  rehearsal, so the command finds the first on-air segment before it changes the target stage.
- **Cost:** One more listing and segment read before the start.
- **Open:** A hold without an exact history, as in a recording of 0.1.0, is still read while on air. No fix was tried.
  `ARebroadcastDoesNotReadAHoldWithoutAHistoryWhilePlaying` is its expected failure.
- **Test:** `ArchiveReaderTest.ARebroadcastReadsOnlySecondsWithOnAirTime`, `ARebroadcastReadsAnInitialRehearsalBeforeItChangesTheStage`.
  `ARebroadcastReadsEveryBucketAfterEtcdHasFailed` now marks its seconds as off air in the segments, with the same assertions.
