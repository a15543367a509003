# After a loss of etcd, `stage add` took a live stage off air (T13-1)

- **Found by:** An independent tester (a model), with random commands.
- **Symptom:** A rebuilt etcd lacked an added stage, and `stage add` ran before the nodes started. Its `initial_state` replaced the restored state,
  and `rehearsal` also started a new show.
- **Cause:** [Only an initial `live`](initial-state-outranks-hold.md) was exempt from the rule that an estimated state outranks a copy.
- **Fix:** No estimated initial state has a command version. It outranks no copy, its show boundary yields to the copy's, and a merge does not repeat
  it before a later command.
- **Failed attempt:** The first version stored no boundary, which would have extended [T29-2](added-stage-has-no-boundary.md) to these additions.
- **Cost and limits:** As for a configured stage, an old disk that missed the stage's removal restores its state until another disk restores the removal.
  If a node without the stage has the cluster time, the addition is exact, and counts as the later change.
- **Still open:** A relay's copy of a stage that was added on air [replaces neither the initial state nor its boundary](addition-ends-restored-show.md);
  only an encoder's does. The `rehearsal` case of `AddingAStageEndsNoShowThatARelayRestores` is an expected failure.
- **Tests:** `AnInitialOffAirStateDoesNotUndoALiveStateFromBeforeARebuild` and `AnInitialRehearsalDoesNotEndAShowFromBeforeARebuild` failed without
  the fix. `AddingAnOffAirStageOutranksItsRemovalBeforeARebuild` guards the removal.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
