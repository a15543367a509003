# A backup of 0.1.0 restored its stages only once an encoder ran (T11-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Until then, a held stage had its `initial_state`, so a waiting audience got up to 29 frames. A `stage live` before then was
  undone.
- **Cause:** A node passed on an unsigned record only once the cluster time showed that its change time was not in the future, and only an
  encoder starts that time.
- **Fix:** A node without the cluster time restores an off-air record at once, unless etcd has a state with an exact time.
- **Rejected:** Checking the record against the wall clock, which the cluster time can lead by any amount.
- **Cost:** A damaged off-air record with a future time can reach a rebuilt etcd. Nodes count that time as zero, and the next command replaces it.
- **Tests:** `AnUnsignedHoldIsRestoredBeforeAnEncoderStarts`, `AnUnsignedBackupRestoresAnOffAirStateWithoutAClusterTime`.
