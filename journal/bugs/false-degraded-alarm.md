# An etcd outage blamed the archive disks

DASHBOARD-5. Found by an independent tester (a model) of the dashboard.

- **Symptom:** `ArchiveDegraded` fired for healthy disks.
- **Cause:** A sweep fails without etcd.
- **Fix:** Catching up counts only with a quorum.
- **Test:** `Alarms.AnOutageOfEtcdDoesNotDegradeArchiveNodes`.
