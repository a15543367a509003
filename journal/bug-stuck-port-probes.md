# Stuck port probes kept a viewer from the only open port (T25-2)

- **Found by:** An independent tester (a model) of this round's fixes. It was a regression of [the fix of T19-1](bug-blocked-port-slows-failover.md).
- **Symptom:** When a WebSocket viewer's network changed to admit only port 443, with five of six relays paused, the picture froze for over 25 s.
- **Cause:** Only two probes try the other port. While no session answered, they did not expire, so each silent relay held one for the transport's 5 s.
- **Fix:** A search step that finds an expired probe closes every expired handshake, and their replacements open new probes, up to 8 after a failure.
- **Failed attempt:** With expiry alone, the same two relays got the probes in every step.
- **Cost:** Up to 8 pending probes instead of 2, restarted more often, while relays do not answer.
- **Test:** `ProbesOfSilentRelaysDoNotBlockAChangeOfPort`.
- **Remains:** With real processes, the freeze is now at most 2.04 s, over the 2 s limit for 4 of 12 viewers. The test requires 4 s, and has 2 s as an expected failure.
