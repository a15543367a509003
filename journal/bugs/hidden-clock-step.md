# A slow downlink hid a step of the cluster's time

DISPLAY-3, found by an independent tester (a model) of the fix for [one-way delays](one-way-delay.md).

**Symptom.** The cluster's time stepped by 150 ms, at the end of a [lasting delay](lasting-delay.md). A viewer with a downlink delay of 420 ms then displayed
every frame at a true age of up to 505 ms.

**Cause.** A viewer kept the lowest bound of its samples, and saw only a step that exceeded its downlink's delay. The relay reported how far the rigs lead
its own clock, which stayed 0 because it had stepped first.

**What failed.** The first fix sent each session a report of any rise over 12 ms. The report could be lost, and a slew or small steps caused none.

**Fix.** The viewer samples its relay's monotonic clock, and [each frame carries its own bound](rise-on-another-path.md). The cluster's time has no part in the deadline.

**Tests.** In `ClockChangeTest`, `StepWhileControlMessagesAreLostDisplaysNoLateFrame` and `GradualAdvanceDisplaysNoLateFrame`.
Without the fix they displayed frames at up to 499 ms.
