# The search closed the only relay that would get frames (LIVE-14)

**Found by** an independent tester (a model) of the clients, in the [fix for LIVE-1](bug-idle-side-freeze.md). With 11 of 12 relays and one
encoder cut off, viewers froze for 3 to over 8 s after 6 of 17 cuts.

**Cause.** A relay without viewers subscribes only when asked, and needs longer if its parents are cut off. The viewer kept such a session
for 500 ms, and the search asks no relay twice.

**Fix.** It keeps the session for 1.5 s.

**Test.** `FindsARelayThatNeedsASecondToSubscribe`. Its first version failed with the fix too, since its relay did not announce its frames as a real one does.
With a subscription of 1.05 s instead of 1 s, the freeze is 2,026 ms. Without the fix it is over 4.7 s.

**Still open.** The tester's script had gaps of 2.2 to 5.1 s after 1 of 12 cuts, on a machine with a load of twice its cores; that was not traced. A relay
that gets frames later is found only by the slow search, which asks one relay every 0.8 to 10 s. A faster one would load the relays whenever the show
has stopped. `FindsARelayThatRegainsItsSourceAfterTheSearch` is an expected failure.
