# One damaged file in a backup made a show unexportable

T21-2. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** After a restore with one truncated segment, `export --allow-gaps` failed, `broadcast` hung, and `ArchiveSegmentsLost` did not fire.
  A missing segment did the same to both commands while one archive node was down.
- **Cause:** `SegmentReplica::list_copies` counted file names. The reader skipped a second only if every node denied having it.
- **Fix:** `SegmentStore` remembers the files that failed their hash. They are no copies, and the next sweep covers them; nothing is deleted.
  The reader also treats a second as a gap if one node stays unreachable for 5 s and all others, at least two, lack it.
- **Cost:** A broadcast skips, with a warning, the seconds that only a node with a longer outage holds. If that node is silent, each
  such second costs its timeouts. The alarm and `list` still need every node's answer, since a node that is down may have the copy.
- **Test:** `ArchiveReaderTest.ASecondWithOnlyDamagedCopiesIsLost`, `SlowExportSkipsSecondsThatOnlyAStoppedNodeMayHave`.
  `AnExportWaitsForTheRestartOfTheOnlyNodeWithACopy` guards the wait, and passes without the fix too.
