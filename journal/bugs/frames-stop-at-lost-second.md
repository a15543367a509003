# `replay frames` stopped at a lost second

- **Found by:** A lead of an independent tester (a model) of the archive. A developer (a model) reproduced it on real processes.
- **Symptom:** With one second damaged on two nodes and the third down, or damaged on all three, it printed 66 of 315 frames and exited 1. With an intact third copy it printed all.
- **Cause:** It returned the first error of `read_record`.
- **Fix:** `ArchiveReader::visit_records` skips the seconds that `export` takes as gaps. The command prints all others, then names the skipped ones and exits 1.
- **Test:** `ListsTheFramesAfterALostSecondAndThenFails`. It uses the new method, so only the script ran without the fix. That now gets 287 of 317 frames.
