# Full disks make etcd members discard intact data (T22-1, open)

- **Found by:** A developer (a model), in the logs of [H4](bug-reconnections-starve-archive.md).
- **Symptom:** After the control nodes' disks had been full for a few seconds, two of three members moved their data to `etcd.damaged-1`. The cluster was
  recovered from the third, whether or not it had the newest log.
- **Cause:** Three failed starts counted as damage, whatever their reason. A peer that had failed only twice so far counted as intact.
- **Failed attempt:** In commit 81c873ab, only exits at which the disk took a write counted toward a quarantine. With three disks that were full and
  then freed together, no member lost its data. An independent tester (a model) then freed only one of two full disks, and etcd regained no quorum, so
  `stage hold` failed. That is worse than a recovery, after which the nodes restore the membership and the manifest, so the commit was reverted.
- **What a fix needs:** The quarantine was the only exit from two states. `may_resume` can select a full member over one that has space again, and a full member
  that keeps restarting appears to block `may_recover`. The members would have to exchange whether their disks take writes.
- **Test:** `EtcdResumePolicy.TheNewestLogOutlastsFullDisks`, expected to fail.
