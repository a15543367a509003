# A distant standby cost a viewer of 0.1.0 frames

LIVE-16, found by an independent tester (a model) of the fix for [one-way delays](one-way-delay.md), which caused it.

**Symptom.** With no fault, a viewer of 0.1.0 on upgraded relays displayed 213 to 230 of 240 frames, if its standby was 140 or 200 ms from the stage.

**Cause.** A relay's `ClockSample::error_bound` now contains the whole delay of its requests toward the stage. The old viewer applies the last sample's bound, from whichever relay.

**Fix.** A new viewer numbers its requests from 2^27, which relays of both releases accept, so a relay can tell the releases apart. It gives
an old viewer's standby a negative `error_bound`, and that viewer ignores such a sample. Its active sessions still get the real bound.

**Rejected.** Reporting 0 would hide the primary's bound until the next pong. A new protocol version would deny new viewers on old relays.

**Test.** `ViewerClockTest.DistantStandbyWidensNoBoundOfAnOldViewer`, which was an expected failure. In the tester's script, old and new viewers now display 236 to 240 frames alike.
