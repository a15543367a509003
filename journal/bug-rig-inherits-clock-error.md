# A rig kept a clock error that it took from another rig (T24-2)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Two rigs started while the uplink to a distant encoder had 120 ms of extra delay. When that ended, one stayed 58 ms ahead and
  displaced the other.
- **Cause:** A rig that starts from another rig treats the encoder's correction as a bias of the path.
  It took the short round trip to that rig as the precision of its clock, although the other rig had its time from a path of 240 ms.
- **Fix:** A rig's `TimebaseReading` carries the shortest symmetric round trip to its sources, and a rig that follows it uses no shorter one. Both then correct alike.
  With real processes, one rig was `late` in three of four runs before, and in neither of two after.
- **Rejected:** The reading's reserved field, which d0219de adds to its clock error. The value is in `wall_time`, which no release reads from a synchronized node.
- **Cost and limits:** A rig of an older release, or one whose clock has just stepped, reports no round trip.
- **Tests:** `RigsThatStartDuringADelayAgreeAfterItEnds`. `RigThatRestartsDuringADelayToADistantEncoderKeepsTheOtherRigsTime` covers a rig whose time is right.
