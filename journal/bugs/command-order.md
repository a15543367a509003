# Older records undid commands on a rebuilt etcd (T9-8, T13-2, T16-2)

- **Found by:** Independent testers (models) of the control plane and of this round's fixes.
- **Symptom:** After a loss of etcd, `stage live` or `stage add` exited 0 while only the control nodes ran. When the other nodes started,
  an older state, older settings or a removal returned.
- **Cause:** The merge compared the new command's wall time with the old record's cluster time, which gains up to 10 s at each quick
  restart. It never compared a removal with `stage add`, which counts as a change of settings.
- **Fix:** Every command gets a version from a hybrid logical clock: above every version in the record, and at least the control node's wall
  time. The state and the settings have one each. Versions order whatever an estimated time cannot, and settings with a higher version than a
  removal add the stage again. An initial `live` gets no version, so it still [outranks no hold](initial-state-outranks-hold.md).
- **Also fixed:** An estimated hold that only a node's disk had lost to an older `live` after a second loss of etcd. The property test
  found that two commands with the same estimated time moved the show boundary at each merge, and two orders of three copies in which a first
  version of this fix lost an off-air command.
- **Rejected on reading:** "A command in the present store outranks every copy that lacks it" needs no clock, but is wrong. Let store A have
  `live`, and a node's disk have a hold from store B, neither having seen the other. B may be the lost predecessor of A, or a store that ran
  while A's disks were not mounted. Only wall times differ between these histories, so without them one is ordered wrongly, and this rule
  would put a held stage on air. For the same reason, **no fix exists** for control nodes whose clocks went back by more than the interval
  between the two commands.
- **Cost:** Two integers in each stage record. A record of 0.1.0 has no version, and its cluster time stands in until its next change.
- **Tests:** `StageOrder` (seeded histories of commands, old disks, losses, rollbacks and clock offsets),
  `AnEstimatedLiveStateOutranksACopyWhoseTimeLeadsTheWallClock`, `AddingAConfiguredStageOutranksItsRemovalBeforeARebuild`,
  `AddingALiveStageOutranksItsRemovalBeforeARebuild`.
