# Two idle nodes being down stopped replay

ARCHIVE-11; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** After a rolling restart of the holders, listings and backfill stopped.
- **Cause.** A restarted node could not learn that the manifest had stayed complete.
- **Fix.** It accepts the confirmation of a running peer.
- **Cost and limits.** If all running nodes restart at once, they still wait for all but one member.
- **Test.** `ArchiveRepairerTest.ListsAfterARollingRestartWhileTwoIdleNodesAreDown`. The tester's script passes.
