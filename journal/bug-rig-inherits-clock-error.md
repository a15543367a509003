# A rig keeps a clock error that it took from another rig (T24-2, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Two rigs started while the uplink to a distant encoder had 120 ms of extra delay. When that ended, one stayed 58 ms ahead and
  displaced the other.
- **Cause:** A rig that starts from another rig treats the encoder's correction as a bias of the path.
- **Fix:** None attempted yet. The other rig would have to report its own round trip.
- **Cost and limits:** None.
- **Test:** `RigsThatStartDuringADelayAgreeAfterItEnds` is an expected failure.
