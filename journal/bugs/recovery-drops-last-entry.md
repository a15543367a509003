# A recovery of etcd after a crash drops the last confirmed commit (T33-2, partly open)

- **Found by:** An independent tester (a model) of the control nodes.
- **Symptom:** All control nodes were killed just after `ticket revoke`, and two restarted with read-only disks. When those became writable, both members moved their intact
  data to `etcd.damaged-1`. The third recovered alone, without the revocations. Only control nodes ran, so no other node returned a copy.
- **Causes:**
  1. The decision to quarantine outlasted a failed rename, and was carried out as soon as the disk worked.
  2. `--force-new-cluster` keeps only the entries up to the log's recorded commit index, and those that the database has stored. After a crash, both can lack the
     last commit. `may_quarantine` and `may_recover` compare the last entry instead.
- **Fix of the first cause:** The decision applies to one attempt, and the disk is probed again just before the rename. Four of four runs lost the commit before.
  Now none of four does, and no member is quarantined. It was checked only on real processes.

## What remains

The second cause is open. With the same crash and two erased disks, five of seven runs lose the commit. With two full disks, none of eight did, but two of
them ended in a recovery, which can lose it in the same way. The entry is also at risk if the survivor [restarts before its snapshot](recovery-on-full-disk.md):
a SIGTERM during the snapshot lost it in four of four runs, and in one of two before these fixes.

**Later, a fix of that cause.** `test_recovers_etcd_from_its_last_member` lost a confirmed hold once in CI, after a clean stop. I suspected the shorter `stage hold`, but 18 runs at once on two cores each failed 5 times
with and without that change. A recovery now first appends a `HardState` record that commits the last entry, and 0 of 36 runs failed. The record equals the one that etcd itself writes. The crash cases above were not run again,
and nobody else has tested it, so the known issue stays.

`EtcdResumePolicy.TwoFullDisksKeepAnEntryThatARecoveryWouldDrop` is still an expected failure. It shows the decision for full disks, which the appended record should make harmless.
