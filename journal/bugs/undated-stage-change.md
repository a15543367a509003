# An undated stage change rewrote what was on air

Found by an independent tester (a model) of the operator's tools; caused by the fix of ARCHIVE-4.

- **Symptom.** After a stage command without a cluster time, or a removal by `up`, a whole live period exported as off air, or a rehearsal as on air.
- **Cause.** Such a change is dated 1 µs after the previous one, and the history overrode the segments' correct marks.
- **Fix.** The history treats the state as unknown from there to the next change, so the marks decide.
- **Cost.** An unreported end of that period is no gap.
- **Test.** `StageHistory.AnUndatedChangeOverridesNoMarkOfTheRecorder`.
