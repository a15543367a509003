# Full disks made etcd members discard intact data

- **Found by:** A developer (a model), in the logs of [H4](bug-reconnections-starve-archive.md).
- **Symptom:** After the control nodes' disks had been full for a few seconds, two of three members moved their data to `etcd.damaged-1`. The cluster was
  recovered from the third, whether or not it had the newest log.
- **Cause:** Three failed starts counted as damage, whatever their reason. A peer that had failed only twice so far counted as intact.
- **Fix:** After each exit, the node writes a probe file and checks for 128 MB of free space. Only three consecutive exits with a writable disk allow a quarantine.
  A member that cannot start still ranks last, so the other two resume without it.
- **Result:** With three full file systems for 10 s, two members were quarantined and the cluster was ready after 12 s. Now none was, and it took 2 to 5 s in three rounds.
- **Cost:** If one disk is lost and the newest log is on a full one, recovery waits until that disk has space, or for `--recover`.
- **Test:** `EtcdResumePolicy.AMemberThatCannotStartOnAFullDiskKeepsItsData`. The probe was checked only on real processes.
