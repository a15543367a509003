# A rebroadcast aborted, failed to start or left its stage live

ARCHIVE-19, OPERATOR-13, BROADCAST-1 and BROADCAST-2. Found by an independent tester (a model) of the archive.

- **Symptom:** An etcd outage ended it, an unwritable `data_directory` stopped it, a refused one left its stage live, and a removed stage got default settings.
- **Cause:** It listed segments while playing, used the nodes' directory, went live before checking its name, and ignored tombstones.
- **Fix:** It lists first and retries, uses a temporary directory, checks the name first, and reads the tombstone.
- **Test:** `ArchiveReaderTest.ARebroadcastReadsEveryBucketAfterEtcdHasFailed`, `Rebroadcast.TakesTheSettingsOfARemovedStage`,
  `test_rebroadcasts_only_what_was_on_air`.
- **Mutations:** The last test fails if the rig uses the nodes' directory (OPERATOR-13), and, at its check of the error message, if the name is not
  checked first (BROADCAST-1). The test was written after those two fixes.
- **Reproduction:** the tester's scripts passed in one run each.
