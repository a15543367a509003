# After an outage of etcd, an alarm blamed healthy disks (T20-8)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** For 2 to 8 s, `ArchiveDegraded` named a connection error and advised replacing the disks, and the status showed about 20 s as
  missing.
- **Cause:** The advice took any error for a disk's. The gap had the cause of [T21-8](false-gap-in-status.md).
- **Fix:** The advice applies only to a disk error.
- **Cost and limits:** The alarm remains until each node has compared its disk with etcd again, so the tester's script, which counts it,
  still exits 1.
- **Test:** None for the text. That of T21-8 covers the gap.
