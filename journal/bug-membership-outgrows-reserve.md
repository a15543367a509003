# A full disk loses holds once the membership outgrows its reserve (T11-4, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After 4,000 revocations on full disks, a hold was not saved, and a restart without etcd put the stage on air. No alarm named
  that.
- **Cause:** The reserve exceeds the file by 256 KiB, and stage states share the file with the revocations.
- **Fix:** None attempted yet. The states need a file of their own.
- **Cost and limits:** None.
- **Test:** `StateFileWriter.SavesAFileThatOutgrowsItsReserve` is an expected failure.
