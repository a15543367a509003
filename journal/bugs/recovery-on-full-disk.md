# A recovery of etcd on a full disk lost the last confirmed commit (T33-1)

- **Found by:** An independent tester (a model) of the control nodes.
- **Symptom:** After `ticket revoke`, two control nodes lost their etcd data while the third one's disk was full. Once that disk had space, no member had the
  revocations, in three of four runs. Only control nodes ran, so no other node returned a copy.
- **Cause:** `take_snapshot` succeeded although etcd had exited for lack of space. The new cluster then had no snapshot, so the joining members replayed a log that
  lacked the last entry, and outvoted the survivor. This is the divergence of [damaged-state](../damaged-state.md), and needs a cluster of under 1,000 entries.
- **Fix:** A recovery that needs a snapshot starts only if the disk takes a write of 1 MiB. If etcd still exits during the snapshot, that counts as a failed start,
  and the recovery is repeated with a new snapshot.
- **Rejected:** Waiting for the 128 MB of `is_disk_unwritable` would block recoveries on disks that have enough space for them.
- **Result:** With a full disk, two of two runs lost the commit before, and none of five now; in two of those the node also restarted. No commit was lost in three runs
  whose disk filled during the snapshot, or in three whose etcd was killed during it.
- **Cost:** While the only copy of such a cluster is on a full disk, etcd has no quorum, even with `--recover`. Its member restarts about every 4 s.
  In one sequence of random faults, etcd used to recover on the full disk; it now took a write within 1.3 s of that disk being freed.
- **Limits:** The pending snapshot is kept only in memory. From the code, a node that restarts during the snapshot, or after a failed one, can still resume without it.
  That loses only an entry that the recovery [dropped from the log](recovery-drops-last-entry.md), and is listed with T33-2.
- **Test:** Only a script on real processes, with tmpfs disks. The supervisor has no unit test.
- **Further cost (T36-1):** A tester (a model) of this fix found that on ext4 with 30 or 50 MiB free, etcd's failed preallocation of 64 MB takes all the space, so the
  recovery waited in five of six runs, until more was freed. The earlier code recovered onto the full disk. The fix stays, since it prevents a loss; the message now asks for 128 MB.
