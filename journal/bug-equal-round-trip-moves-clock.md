# A delay that becomes one-way at an equal round trip moves a clock (T16-7, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After a change of its time source, a rig's images were fused 34 ms from the others'. P2 held.
- **Cause:** The bias is estimated again only for a shorter round trip, or if it is not zero.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `DelayThatBecomesOneWayAtAnEqualRoundTripMovesNoClock` is an expected failure.
