# A slow downlink hid a step of the cluster's time

DISPLAY-3, found by an independent tester (a model) of the fix for [one-way delays](bug-one-way-delay.md).

**Symptom.** The cluster's time stepped by 150 ms, at the end of a [lasting delay](bug-lasting-delay.md). A viewer with a downlink delay of 420 ms then displayed
every frame at a true age of up to 505 ms.

**Cause.** A viewer keeps the lowest bound of its samples, and sees only a step that exceeds its downlink's delay. The relay reported how far the rigs lead
its own clock, which stayed 0 because it had stepped first.

**Fix.** When the rigs' bound rises by over 12 ms, the relay adds the rise to the error of each session, standbys included. The protocol is unchanged.

**Cost.** A viewer that has already seen the step counts it twice until its next sample, so a large step can freeze it for that long.

**Still open.** The report is sent once, and a slew causes none. A full fix needs samples of the relay's monotonic clock with an explicit offset, as between nodes. It was not tried.

**Tests.** `ViewerClockTest.BoundCoversAStepBehindASlowDownlink` and `BoundOfAStandbyCoversAStepBehindASlowDownlink` failed without the fix.
`BoundCoversAStepWhoseReportIsLost` is an expected failure.
The tester's script passes, but it now causes no step, since the lasting delay is fixed.
