# A hold on a full disk was never saved (OPERATOR-25)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** After a restart without etcd, the stage was on air.
- **Cause:** `RoleHost::save_file` logged a failed write and dropped it.
- **Fix:** `StateFileWriter` keeps the latest contents until they are written. That alone would lose the hold if the disk stays full, so a
  reserve file holds the space for `membership.json`. Deleting the stale file was rejected: the node would start in `initial_state`.
- **Cost:** 256 KiB and one membership on each disk. A read-only disk still keeps its old record, as does a node that was down.
- **Tests:** `RepeatsAFailedWriteWithTheLatestContents`, `SavesEachChangeOnAFullDisk`. With five real nodes on full file systems, the audience
  saw the stage before the fix, and `hold` after it.
