# A rig keeps a clock error that it took from another rig (T24-2, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Two rigs started while the uplink to a distant encoder had 120 ms of extra delay. When that ended, one stayed 58 ms ahead and
  displaced the other.
- **Cause:** A rig that starts from another rig treats the encoder's correction as a bias of the path.
  It took the short round trip to that rig as the precision of its clock, although the other rig had its time from a path of 240 ms.
- **Failed attempt:** A rig's `TimebaseReading` carried the shortest symmetric round trip to its sources, and a rig that followed it used no shorter one.
  Two real rigs then agreed in both runs. With three, an independent tester (a model) of that fix saw one stay 60 ms ahead in three of seven runs, and the two
  correct ones `late` (T34-3). In one run without the fix, all three shared the error and were healthy. It may thus have been worse, and is undone.
  Probably a rig reports its corrected round trip before its clock has slewed, or reports none.
- **Cost and limits:** None.
- **Tests:** `RigsThatStartDuringADelayAgreeAfterItEnds` is an expected failure. `RigThatRestartsDuringADelayToADistantEncoderKeepsTheOtherRigsTime` covers a rig whose time is right.
