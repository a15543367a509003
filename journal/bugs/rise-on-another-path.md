# A change of path lost a rise of the rigs' clocks

DISPLAY-2, found by an independent tester (a model) of the fix for [one-way delays](one-way-delay.md).

**Symptom.** A rig restarted while its packets had 150 ms of delay, so its clock was 75 ms ahead. A distant viewer then displayed every frame at a true age of 430 to 445 ms.

**Cause.** A relay kept its bound across a change of path, and counted a sender's rise only between two frames of one connection. The first frame after the
restart came from the other encoder. `ViewerClock` made the same mistake across relays.

**What failed.** The first fix let each upstream path remember its rises of the last 3 s. A connection that opened after the rise had no history, and its
higher bound looked like a longer path. With the same rule in `ViewerClock`, generated seed 771619 needed 9.7 s to recover.

**Fix.** The kept value was the sum of two: the offset of the rigs' timestamps, which can change with any frame, and offsets between monotonic clocks,
which cannot. They are now separate fields of a `CaptureBound` in each base layer's block. The encoder dates each frame on its own monotonic clock.
Relays and viewers keep only a bound on that clock, for each stream (`EncoderOffsetTable`), and the display gate gets each frame's own result.
No frame can arrive without its bound, so the reports of rises are gone. The encoder also records the bound when an image arrives: it used to
read it after encoding, when the rig might have reconnected.

**Cost.** 16 bytes a frame and about 9 a pong. At first, a bound was [not kept](new-stream-loses-bound.md) once both the path and the encoder had changed. A relay drops the base layers of a new
stream that arrive on a new connection before its first `CaptureClockResponse`, for up to 250 ms if that message is lost.

**Tests.** In `ClockChangeTest`, `RigRestartBeforeANewBackboneConnectionDisplaysNoLateFrame` and `RigRestartBeforeAChangeOfRelayDisplaysNoLateFrame`.
`RandomClockFaultTest` mixes one-way delays, drift, steps and restarts. All measure true ages with the production classes on every hop.
Without the fix the first two failed, and so did 28 of 100 random seeds.
With it, 3,000 seeds pass, and so do the tester's scripts for this bug and for mixed releases. Five earlier seeds failed while the test's network
reordered a rig's TCP messages; the one that was traced changed a delay on that connection during a step.

**The gate.** `SlowSharedLinksAreNoWorseThanTheBaseline` began to detect CHURN-1, which the variance of its six seeds had hidden. On 20 seeds, bad seconds in
`shared_link_churn` were 2.19% before this fix and 2.18% after it; in `download_near_deadline`, 20.2% and 19.1%. Seeds 1799482184, 1799482201 and 1799482205
stopped failing, probably because packet sizes changed. That fixes none of their causes.
