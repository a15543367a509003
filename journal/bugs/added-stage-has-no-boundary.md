# An expired ticket played a stage that was added on air (T29-2)

- **Found by:** An independent tester (a model), in plain use.
- **Symptom:** A viewer whose `"*"` ticket had expired could switch to a stage that was added afterwards with `initial_state = "live"`.
- **Cause:** `put_stage` cleared the show boundary of such a stage, so relays saw no show that began after the admission.
- **Fix:** An addition with an exact time starts a show.
- **Failed attempt, still open:** A boundary for an on-air addition with an estimated time [denied a restored show's viewers](addition-ends-restored-show.md),
  and was removed. That case of `AddingAStageStartsAShow` is an expected failure.
- **Cost and limits:** An addition with an exact time to a rebuilt etcd that merely lacks the stage ends the expired tickets of its running show.
  A stage that an earlier release added has no boundary until its next show.
- **Tests:** `AddingAStageStartsAShow` failed without the fix. `AddingAStageEndsNoRestoredShowThatLacksABoundary` guards the restore.
  `AStageNeverStepsBackAndAnEncoderRestoresIt` compared a whole record with the empty boundary, and now expects the new one.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
