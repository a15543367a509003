# A backfilled second reached no report feed

ARCHIVE-24; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** `replay follow` omitted seconds after a stall of etcd.
- **Cause.** Only holders finished a report whose response was lost.
- **Fix.** Every node does.
- **Cost and limits.** None known.
- **Test.** `ArchiveRepairerTest.ANonHolderAnnouncesAReportWhoseResponseWasLost`. The tester's script passes.
