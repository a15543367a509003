# A relay that returned during a partition was found late (T14-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Viewers stayed frozen for 7 s after the only relay with frames returned.
- **Cause:** The search kept only sessions that answer, and asked the others again at intervals of up to 10 s.
- **Fix:** While no known relay has frames, the client keeps asking every relay whose session failed or whose handshake went unanswered.
  A relay that answers is not asked again, so the load on the cluster stays bounded.
- **Cost and limits:** Up to 6 pending handshakes with dead relays, or 2 off air, for as long as there are no frames. Each lasts about 0.9 s,
  so with more than about 12 dead relays the one that returns can need over 2 s (LIVE-1).
- **Tests:** `FindsARelayThatReturnsDuringALongPartition`, the former expected failure, and `FindsWhicheverOfManyFailedRelaysReturns`.
