# Nodes never caught up after a restore

The repair part of ARCHIVE-16, OPERATOR-6 and OPERATOR-22; found by independent testers (models) of the archive and of the
operator's tools.

- **Symptom.** All nodes stayed `catching up`.
- **Cause.** An entry without any copy failed each sweep.
- **Fix.** If every node answers that it has no copy, the second counts in `lost_segment_count`. The entry stays.
- **Cost and limits.** Each sweep looks for those seconds again.
- **Test.** `ArchiveRepairerTest.CountsASegmentAsLostOnlyWhileEveryNodeLacksIt`.
