# A lone commit record replaced reported frames

ARCHIVE-22; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** After a loss of etcd, reported frames had another hash.
- **Cause.** Any one commit record was restored as reported, and blocked its node's repair.
- **Fix.** `CommitSurvey` restores the hash that two nodes have. One record suffices only if none contradicts it and at most
  one node is silent. A reported entry replaces a conflicting record. A first version waited 5 s for a silent node and failed
  two tests; it now waits 1 s.
- **Cost and limits.** With two conflicting records, replay waits for the third node. If that node has lost its disk too, the
  choice is arbitrary.
- **Test.** `ArchiveRepairerTest.ALoneCommitRecordNeverReplacesAReportedSegment`. The tester's script passes.
