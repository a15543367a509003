# `stage add` on a rebuilt etcd denied a restored show's viewers (T32-4)

- **Found by:** An independent tester (a model) of [the fix of T29-2](added-stage-has-no-boundary.md).
- **Symptom:** etcd was lost during the show of a stage that had been added on air, and `stage add` was repeated before the nodes started.
  Viewers whose tickets had expired during the show were denied until the encoder with the old disk returned.
- **Cause:** `merge_old_stage_copy` reduces a relay's copy of such a stage to time zero, so its boundary does not replace that of the addition.
- **Fix:** An on-air addition with an estimated time has no boundary, as before the fix of T29-2.
- **Rejected on reading:** Taking the copy's boundary in `merge_old_stage_copy`. The store merges that result again, and its own record wins the tie.
- **Cost and limits:** T29-2 is open for these additions. An off-air addition keeps its boundary, so [T13-1](initial-off-air-state.md) remains in this case.
- **Test:** `AddingAStageEndsNoShowThatARelayRestores` failed without the fix.
