# A viewer's abandoned request ended its own stream

- **Found by:** A trace of `search_fills_stalled_uplink`: a second freeze, of 344 ms
- **Cause:** In a stall of its link, a viewer asked one relay for media on two sessions. The first delivered, so it closed the second.
  That one's queued request had replaced the first at the relay, which then closed the viewer's only stream.
- **Fix:** A trial on the primary's relay is kept until it is answered, and then becomes the primary, or until it is dead.
- **Test:** `PendingRequestOnANewSessionReplacesARecoveredPrimary`.
