# A rehearsal added a gap to the previous show

Found by an independent tester (a model) of the operator's tools.

- **Symptom.** After `stage ended` and a later `stage rehearsal`, the finished show had a gap for the time between them.
- **Cause.** The rehearsal's first second went to the previous show, in case that had been on air in it.
- **Fix.** It goes to the new show if the stage was already ended when that second began.
- **Cost.** Such a show's ID is one less than before.
- **Test.** `StageHistory.ARehearsalAddsNoGapToTheShowThatEndedBeforeIt`.
