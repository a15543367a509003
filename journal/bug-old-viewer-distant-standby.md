# A distant standby costs a viewer of 0.1.0 frames

LIVE-16, found by an independent tester (a model) of the fix for [one-way delays](bug-one-way-delay.md), which caused it. It is open.

**Symptom.** With no fault, a viewer of 0.1.0 on upgraded relays displayed 213 to 230 of 240 frames, if its standby was 140 or 200 ms from the stage.

**Cause.** A relay's `ClockSample::error_bound` now contains the whole delay of its requests toward the stage. The old viewer applies the last sample's bound, from whichever relay.

**Why it is open.** Both releases send the same `JoinRequest`, so a relay cannot report 0 to old viewers only. New viewers need a standby's bound to rank it
and to fail over. A fix needs a new message, and was not tried.

**Test.** `ViewerClockTest.DistantStandbyWidensNoBoundOfAnOldViewer` is an expected failure.
