# A long pending backfill split a show

ARCHIVE-23. Found by an independent tester (a model) of the archive.

- **Symptom:** Two shows without gaps were listed.
- **Cause:** Any 300 s without an entry ended a show.
- **Fix:** Live time joins the parts. That alone would merge the days of a stage that is left live, so `IdleDetector` splits them once every encoder denies a capture. A first version forgot the dropped seconds at an encoder's restart, which erased their gap, as another independent tester (a model) showed. `DropLog` now stores them, once the disk has room.
- **Test:** `StageHistoryTest.LongUnrecordedLiveTimeIsAGapUntilEveryEncoderDeniesCapturingIt`, `SpoolTest.DroppedSecondsStayAGapAfterARestart`.
- **Reproduction:** the tester's script passed in one run.
