# An incomplete backup could not be exported

ARCHIVE-16, OPERATOR-6, OPERATOR-22. Found by an independent tester (a model) of the archive.

- **Symptom:** `export --allow-gaps` failed.
- **Cause:** A manifest entry without a copy was an error.
- **Fix:** It is a gap of the export if every node denies having a copy.
- **Test:** `ArchiveReaderTest.ASecondWithoutAnyCopyIsAGapOfTheExport`.
- **Reproduction:** the tester's scripts passed in one run each.
