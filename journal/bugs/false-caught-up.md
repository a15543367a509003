# A node said that it had caught up

ARCHIVE-15 and OPERATOR-15; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** `is_caught_up` was true while backfilled or restored seconds were missing.
- **Cause.** Sweeps covered only the newest buckets, of a manifest that could be incomplete.
- **Fix.** Each sweep looks for entries in the ranges that it has not seen reported, and counts only on a complete manifest.
- **Cost and limits.** One more etcd request for each stage and sweep. The flag is as old as the last sweep, about 4 s.
- **Test.** `ArchiveRepairerTest.FetchesAnOldIntervalThatWasReportedWithoutIt`. Both scripts pass.
