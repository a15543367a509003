# Stuck port probes kept a viewer from the only open port (T25-2)

- **Found by:** An independent tester (a model) of this round's fixes. It was a regression of [the fix of T19-1](blocked-port-slows-failover.md).
- **Symptom:** When a WebSocket viewer's network changed to admit only port 443, with five of six relays paused, the picture froze for over 25 s.
- **Cause:** Only two probes try the other port. While no session answered, they did not expire, so each silent relay held one for the transport's 5 s.
- **Fix:** A search step that finds an expired probe closes every expired handshake, and their replacements open new probes, up to 8 after a failure.
- **Failed attempt:** With expiry alone, the same two relays got the probes in every step.
- **Cost:** Up to 8 pending probes instead of 2, restarted more often, while relays do not answer.
- **Test:** `ProbesOfSilentRelaysDoNotBlockAChangeOfPort`.
- **Second cause:** The freeze was still just over 2 s, since most relays got a probe only after their first handshake had expired.
- **Second fix:** While no relay answers, each search step opens a probe for every handshake that is 250 ms overdue, within the same limit of 8.
  With real processes and a round trip of 80 ms, the longest freeze of 12 viewers fell from 2.37 to 1.12 s. The test now requires 2 s, for both directions of the change.
