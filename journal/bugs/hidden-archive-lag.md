# No lag while nothing was recorded

OPERATOR-2. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** The lag stayed under 1 s while the archive nodes were cut off.
- **Cause:** It was measured from the frames that they received.
- **Fix:** The spools' backlog of the stage counts too. `SpoolFilling` and `SpoolDroppedSeconds` are new alarms.
- **Test:** `Alarms.ASpoolBacklogIsArchiveLagEvenIfNoArchiveNodeReceivesFrames`.
- **Reproduction:** the script showed a lag of 39 s, `ArchiveLagging` and a gap of 40 s. It requires the incomplete export to succeed; a copy without that requirement passes.
