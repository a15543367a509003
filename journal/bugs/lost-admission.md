# A viewer whose admission was lost was refused after a crash

- **Found by:** The gate: `rate_drop_after_relay_crash`, seed 1799482205
- **Cause:** A new viewer's `JoinResponse` was lost, its first media arrived, and all relays crashed 21 ms later. Without a resume token,
  it was a new viewer to the restarted relays, which answer `Full` for 2 s. It had displayed nothing.
- **Failed attempt:** The client repeated its request when media arrived without a response. The request reached the relay after the crash.
- **Fix:** Over datagrams, the relay sends the admission of a ticket before and after the first media.
- **Cost and limits:** One datagram for each join. No number of copies survives every loss; a viewer that gets none has not been told
  that it is admitted.
- **Tests:** `NewViewerGetsItsResumeTokenDespiteOneLostDatagram`, `KnownSeeds`.
