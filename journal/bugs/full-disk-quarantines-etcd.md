# Full disks make etcd members discard intact data (T22-1)

- **Found by:** A developer (a model), in the logs of [H4](reconnections-starve-archive.md).
- **Symptom:** After the control nodes' disks had been full for a few seconds, two of three members moved their data to `etcd.damaged-1`. The cluster was
  recovered from the third, whether or not it had the newest log.
- **Cause:** Three failed starts counted as damage, whatever their reason. A peer that had failed only twice so far counted as intact.
- **Failed attempt:** In commit 81c873ab, only exits at which the disk took a write counted toward a quarantine. With three disks that were full and
  then freed together, no member lost its data. An independent tester (a model) then freed only one of two full disks, and etcd regained no quorum, so
  `stage hold` failed. That is worse than a recovery, after which the nodes restore the membership and the manifest, so the commit was reverted.
- **Fix:** The members exchange whether their disks are unwritable. Such a member gives up its data only for a running one that can write, and whose log is at least as new as
  those on all unwritable disks. So the quarantine remains the exit if two disks stay full, and loses no entry. A member whose disk takes writes again
  resets its failed starts, so that `may_resume` prefers it to one that is still full.
- **Result:** With two full disks and an old log on the third, a confirmed revocation was lost in two of four runs before, and in none of four now. With three full
  disks for 10 s, no member is quarantined. With one of two disks freed, etcd took a write after 0.7 to 5.8 s, and with neither after 4.9 s.
- **Cost and limits:** While the newest log is only on full disks, etcd has no quorum until one has space, or until `--recover`. Failed starts for other reasons still count as damage.
- **Test:** `EtcdResumePolicy.TheNewestLogOutlastsFullDisks`, whose input now marks the disks as full, and `TwoFullDisksGiveUpTheirDataOnlyForAMemberWithEveryEntry`
  failed without the fix. The disk probe and the reset were checked only on real processes.
