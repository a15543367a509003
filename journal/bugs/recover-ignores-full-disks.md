# `--recover` discarded newer data on full disks (RECOVER-1)

- **Found by:** A developer (a model), with a script of an independent tester (a model).
- **Symptom:** One control node was stopped. The other two confirmed revocations, and then their disks filled. The first was started with `--recover`, which
  was not refused, and the revocations were lost. Only control nodes ran, so no other node returned a copy.
- **Cause:** `has_newer_data` ranks a member that keeps failing to start below any other, even if only its disk is full.
- **Fix:** `plan_recovery` also refuses for a newer log on an unwritable disk.
- **Cost and limits:** If those disks stay full, the operator must stop their nodes before `--recover` of another.
- **Test:** `EtcdResumePolicy.ANewerLogOnAFullDiskCountsAsNewerData` failed with `has_newer_data`, which `plan_recovery` used. It now calls the new predicate.
