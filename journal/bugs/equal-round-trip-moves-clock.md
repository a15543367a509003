# A delay that becomes one-way at an equal round trip moves a clock (T16-7, open; T24-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After a change of its time source, a rig's images were fused 34 ms from the others'. P2 held.
- **Cause:** The bias is estimated again only for a shorter round trip, or if it is not zero.
- **Fix:** One failed. Estimating a bias of zero again passed the script, but another tester (a model) found that a step of the cluster time
  then separated the rigs (T24-3). It is undone. A step within the round trip gives the same samples as a delay that moves between
  directions.
- **Cost and limits:** None.
- **Test:** `DelayThatBecomesOneWayAtAnEqualRoundTripMovesNoClock` is an expected failure.
