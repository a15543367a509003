# One unreadable file stopped repairs

ARCHIVE-14; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** After EIO, a node fetched and deleted nothing.
- **Cause.** A read error ended each sweep, and counted as a possible conflict.
- **Fix.** An unreadable event or commit record counts as damaged, and is rewritten.
- **Cost and limits.** None known.
- **Test.** `ArchiveRepairerTest.RewritesUnreadableFilesAndKeepsRepairing`. The tester's script passes.
