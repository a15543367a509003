# `--recover` discards newer data on full disks (RECOVER-1, open)

- **Found by:** A developer (a model), with a script of an independent tester (a model).
- **Symptom:** One control node was stopped. The other two confirmed revocations, and then their disks filled. The first was started with `--recover`, which
  was not refused, and the revocations were lost. Only control nodes ran, so no other node returned a copy.
- **Cause:** `has_newer_data` ranks a member that keeps failing to start below any other, even if only its disk is full.
- **Why it is open:** No fix was tried. The [fix of T22-1](bug-full-disk-quarantines-etcd.md) relies on `--recover` as the exit if the disks stay full. A refusal in
  `plan_recovery` would make the operator stop those nodes first, and no time was left for an independent test of that.
- **Test:** `EtcdResumePolicy.ANewerLogOnAFullDiskCountsAsNewerData` is an expected failure.
