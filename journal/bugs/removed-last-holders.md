# Removing every holder hid the loss

A lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** After `node remove` of the only nodes with a second, the new nodes were caught up, no alarm fired, and `list` showed no gap.
- **Cause.** Only `lost_segment_count` showed it. `node remove` itself deletes nothing, and must work for a machine that is gone.
- **Fix.** The holders list such seconds as gaps and raise `ArchiveSegmentsLost`. A removed node that starts again supplies its copies.
- **Limits.** With over three nodes, a `list` that a non-holder answers omits these gaps. `export` and `verify` read the copies, and notice.
- **Test.** `ArchiveRepairerTest.RemovedHoldersLeaveAGapUntilOneReturns`.
