# An old backup restored a deleted show

OPERATOR-7; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** A show deleted on release 0.1 was listed after a restore.
- **Cause.** That release's tombstones are empty, and were skipped as damaged.
- **Fix.** An empty tombstone counts if its range starts and ends where a stored recording does, which guards against a
  damaged name.
- **Cost and limits.** A backup with only a part of the deleted show still restores that part.
- **Test.** `ArchiveRepairerTest.AnEmptyTombstoneOfTheFirstReleaseDeletesItsShow`.
