# A rig that restarts during a one-way delay disagrees with the others (T15-3, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** With two rigs and a delay of 100 ms, the one that kept running was left out of most frames in 5 of 9 runs.
- **Cause:** Since the [fix of LIVE-15](bug-lasting-delay.md), a running rig keeps its clock, while a starting one is off by half of the
  delay.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `RigThatRestartsDuringADelayAgreesWithTheOthers` is an expected failure.
