# No alarm during a blackout

OPERATOR-16. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** No viewer got a frame, and the frame age stayed at 0.1 s.
- **Cause:** Alarms read only the encoders.
- **Fix:** `RelayWithoutFrames` and the frame age use the capture time of each relay's newest frame.
- **Test:** `ClusterStatus.FrameAgeGrowsWhileARelayReceivesNothing`, `Alarms.EachFaultRaisesOnlyItsOwnAlarm`.
- **Reproduction:** the tester's scripts passed in one run each.
