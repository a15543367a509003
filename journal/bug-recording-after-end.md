# A restarted encoder adds a false gap to a finished show (T5-6, open)

- **Found by:** An independent tester (a model) of the stage history.
- **Symptom:** An encoder that was down during `stage ended` restarts while the rigs run. The finished show grows by the ended time, as a gap.
- **Cause (by reading):** The encoder applies its cached `live` until etcd answers, and its spool backfills those seconds. `derive_shows` includes
  every recorded second, and `list_gaps` counts the ended time before it.
- **Fix:** None was attempted. Leaving these seconds out of the show would make reported segments unreachable for `export` and `delete`. The remaining
  option is to exclude ended time from the gaps, in the catalog and in each reader that counts segments from them.
- **Test:** `ASecondThatIsRecordedAfterTheEndAddsNoGap`, an expected failure.
