# A deleted second was reported, and a deletion was not durable

Two leads suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** A commit after `replay delete` reported its second, which was listed as a show until the next sweep removed it.
  With full disks, `delete` succeeded although only etcd had the tombstone, so a loss of etcd could restore the show.
- **Cause.** The commit read no tombstones. A node ignored the failure of its write, and one answer sufficed.
- **Fix.** Each compare-and-swap reads the tombstones in its transaction. `delete` retries for 5 s until two nodes have stored the
  tombstone. The deletion takes effect meanwhile, so it still frees a full disk.
- **Cost.** `delete` exits 1 if fewer than two nodes can write afterwards, although the show is gone from the manifest.
- **Tests.** `ArchiveRepairerTest.NeverReportsASecondThatWasDeletedBeforeItsCommit`, `ArchiveReaderTest.SlowDeletionFailsUnlessTwoDisksStoreIt`.
