# A restarted encoder adds a false gap to a finished show (T5-6)

- **Found by:** An independent tester (a model) of the stage history.
- **Symptom:** An encoder that was down during `stage ended` restarts while the rigs run. The finished show grows by the ended time, as a gap.
- **Cause:** The encoder applies its cached `live` until etcd answers, and its spool backfills those seconds. `derive_shows` includes
  every recorded second, and `list_gaps` counts the ended time before it.
- **Fix:** Unrecorded seconds in which the stage was ended are neither a gap nor part of the listed duration. A recording in ended time belongs to the
  show that ended, however much later it is, so it cannot become the latest show. Discarding it was rejected, since an archive node's state may be stale.
- **Cost:** The show keeps those one or two off-air seconds. `list` reads the history of a show that has unrecorded seconds.
- **Test:** `ASecondThatIsRecordedAfterTheEndAddsNoGap`, `ASecondThatIsRecordedLongAfterTheEndIsNoNewShow`, `EndedTimeBeforeALateRecordingIsNoGap`.
