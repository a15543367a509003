# A recovery of etcd stopped before its snapshot was usable

- **Found by:** A developer (a model), while running a tester's `--recover` case after the fix of [T33-1](recovery-on-full-disk.md).
- **Symptom:** After `--recover`, the recovered member had revision 5 and the two that joined had 4. It was quarantined, and a revocation that its database held was lost.
- **Cause:** `take_snapshot` took an entry with a later term than the log's last one as proof of an election. But `--force-new-cluster` appends entries of the member's
  current term, which is later if the member has campaigned without a quorum. etcd was then stopped 500 ms later, at times before the election, and ignored the snapshot.
  The log of such a run had its last entry in term 2, a current term of 4, and no commit index as high as the snapshot.
- **Fix:** It waits for an entry beyond the current term, which `read_current_term` reads from the log.
- **Result:** Of the runs that recovered from an old log, three of eight lost that revocation before, and none of six now.
- **Test:** `EtcdLog.ReadsTheCurrentTermFromTheLastStateRecord` covers the reader. The wait was checked only on real processes.
