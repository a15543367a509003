# A delay that became one-way at an equal round trip moved a clock (T16-7)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After a change of its time source, a rig's images were fused 34 ms from the others'. P2 held.
- **Cause:** The bias was estimated again only for a shorter round trip, or if it was not zero.
- **Fix:** It is also estimated again if it was zero.
- **Cost and limits:** None known.
- **Test:** `DelayThatBecomesOneWayAtAnEqualRoundTripMovesNoClock` failed without the fix. The script passes.
