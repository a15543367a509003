# A longer route slows the search for frames (T14-3, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After the round trip rose from 10 to 180 ms, a partition of nine of ten relays froze viewers for up to 3.3 s.
- **Cause:** The client takes any excess over its lowest round trip for congestion, and then asks one relay at a time.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `FindsTheOnlyRelayWithFramesAfterTheRouteHasBecomeLonger` is an expected failure.
