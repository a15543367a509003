# Two shows merged while the archive was down

ARCHIVE-3. Found by an independent tester (a model) of the archive.

- **Symptom:** Deleting the first show removed the second.
- **Cause:** A show's start came from the stage's current record only.
- **Fix:** `derive_show_events` derives every start and finished period from the record's state changes. They are events, kept in the manifest and on each disk. The initial state has no known start, since a restored cluster enters it again. Cost: one file and one etcd key for each change.
- **Test:** `StageHistoryTest.AShowThatEveryNodeMissedIsSeparateAndSurvivesALossOfEtcd`.
- **Reproduction:** the tester's scripts passed in one run each.
