# A new stream lost a viewer's bound

T12-2, found by an independent tester (a model) of the [per-frame capture bound](rise-on-another-path.md), which caused it.

**Symptom.** A playing viewer's uplink got 400 ms of delay. It played again after its relay restarted, but not after the encoder restarted 6 s later,
although frames arrived 10 ms old. That broke P3 until the delay ended. A viewer of 0.1.0 kept playing.

**Cause.** `EncoderOffsetTable` keeps a bound for each stream. For a new stream, the viewer had only the new session's round trips, which all contain the delay.

**Fix.** Each sender also states a lower bound on the encoder's offset. The receiver's upper bound on the old encoder, minus that, bounds the sender's own clock,
and the sender's next stream starts from it. Every term is an offset between monotonic clocks, so no rig's clock enters it, as it did in DISPLAY-2.
The inherited bound ages by 500 ppm, and is dropped when a round trip contradicts it. Relays use the same table.

**Rejected.** Taking a pong that names a frame as later than that frame's capture. It needs no new field, but two encoders can give different captures one timestamp.

**Cost and limits.** The bound still has 16 bytes. With 1 to 3 more, six marginal simulator tests flipped, in both directions. Each pair of a new relay and a new encoder adds the backbone's round trip to the bound. If no relay sends
the viewer both streams, nothing relates them, and the viewer is like one that joins behind the delay (DISTANCE-1).

**Tests.** `ViewerWithASlowUplinkOutlastsRestartsOfItsRelayAndEncoder` was the expected failure. It now also turns the delay around, and checks true ages.
`BoundsContainTheTrueOffsetAfterAnyChangesOfPathAndStream` is a property test.
