# An early `dispose()` left a WebRTC connection open (T20-6)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** 3 of 20 players that were disposed within 100 ms of their start stayed connected.
- **Cause:** The worker's queued request for a connection ran after all had been closed.
- **Fix:** No request is served after that.
- **Cost and limits:** None.
- **Test:** `peer_connections.spec.ts` failed without the fix.
