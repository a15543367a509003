# A new stream loses a viewer's bound

T12-2, found by an independent tester (a model) of the [per-frame capture bound](bug-rise-on-another-path.md), which caused it. It is open.

**Symptom.** A playing viewer's uplink got 400 ms of delay. It played again after its relay restarted, but not after the encoder restarted 6 s later,
although frames arrived 10 ms old. That breaks P3 until the delay ends. A viewer of 0.1.0 kept playing.

**Cause.** `EncoderOffsetTable` keeps a bound for each stream. For a new stream, the viewer has only the new session's round trips, which all contain the delay.

**Why it is open.** No fix was tried. A relay that saw both streams could relate their clocks, but that needs a lower bound on each encoder's offset in the
protocol. Applying the old stream's bound without that proof was the cause of DISPLAY-2.

**Test.** `ClockErrorTest.ViewerWithASlowUplinkOutlastsRestartsOfItsRelayAndEncoder` is an expected failure.
