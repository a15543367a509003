# The search closed the only relay that would get frames (LIVE-14)

**Found by** an independent tester (a model) of the clients, in the [fix for LIVE-1](idle-side-freeze.md). With 11 of 12 relays and one
encoder cut off, viewers froze for 3 to over 8 s after 6 of 17 cuts.

**Cause.** A relay without viewers subscribes only when asked, and needs longer if its parents are cut off. The viewer kept such a session
for 500 ms, and the search asks no relay twice.

**Fix.** It keeps the session for 1.5 s.

**Test.** `FindsARelayThatNeedsASecondToSubscribe`. Its first version failed with the fix too, since its relay did not announce its frames as a real one does.
With a subscription of 1.05 s instead of 1 s, the freeze is 2,026 ms. Without the fix it is over 4.7 s.

**A relay that gets frames later** was found only by the slow search, which asks one relay every 0.8 to 10 s. Asking faster would load the
relays whenever the show has stopped. The viewer now keeps the searched sessions while its stage is on air and no relay has frames, so it needs
no further handshake. `FindsARelayThatRegainsItsSourceAfterTheSearch` was an expected failure.

**Cost and limits.** While a live stage has no frames, a viewer holds up to 27 sessions instead of 6. A relay's thread has only 8,192 slots for
WebRTC and for TCP, which an idle stage must not take from the others, so a browser keeps 12 and a WebSocket client still 6. With more relays
than that, the bug remains.

**The first version probed all kept sessions every 250 ms.** That queued in uplinks of 0.3 Mbit/s, and the scenario of generated seed 771619 failed P3
on 5 of 10 other seeds, against none before. With probes every 750 ms it fails on 1, and its longest freeze averages 3.7 s instead of 4.5 s before.
