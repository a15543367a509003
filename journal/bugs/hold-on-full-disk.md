# A hold on a full disk was never saved (OPERATOR-25)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** After a restart without etcd, the stage was on air.
- **Cause:** `RoleHost::save_file` logged a failed write and dropped it.
- **Fix:** `StateFileWriter` keeps the latest contents until they are written. That alone would lose the hold if the disk stays full, so a
  reserve file holds the space for `membership.json`. Deleting the stale file was rejected: the node would start in `initial_state`.
- **Second fix:** An independent tester (a model) of that fix found that a program which keeps writing takes the reserve's blocks as soon as they
  are freed. The node now overwrites the reserve and exchanges it with the file, which frees none. A file system that copies on write or cannot
  exchange files still frees the reserve.
- **Cost:** 512 KiB and one membership on each disk. A read-only disk still keeps its old record, as does a node that was down.
- **Tests:** `RepeatsAFailedWriteWithTheLatestContents`, `SavesEachChangeOnAFullDisk`, `SavesEachChangeWhileAnotherProgramKeepsTheDiskFull`. With five real nodes on full file systems, the audience
  saw the stage before the fix, and `hold` after it.
