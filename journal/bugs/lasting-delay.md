# A lasting delay moved a running node's clock

LIVE-15, found by an independent tester (a model) of the fix for [one-way delays](one-way-delay.md), which caused it.

**Symptom.** After 20 to 28 s of a one-way delay, a node's clock slewed by half of it. At 200 ms a rig was missing from every frame; at 60 ms
frames fused images of different captures.

**Cause.** Drift widened the first source's uncertainty beyond 5 ms, so the node polled the next source. All of its samples contained the delay and
agreed, so it counted as precise and replaced the source that knew the path's real round trip.

**Fix.** A later source replaces an earlier one only if its whole round trip is below the earlier one's uncertainty. A delay on the node's own link
is in that round trip, and the uncertainty reaches only half of it.

**Cost.** A distant node leaves a source with a slow link later: after 2 s for each millisecond of its round trip to the next source.

**A source that stops.** The node then had to trust the next one, and so did all nodes if the delayed one became the reference. All sources have the same time, so a
node now compares a new source with its own clock. It treats a difference beyond its drift as a bias of the path, up to half of the round trip's increase,
and drops the bias as shorter round trips arrive. It still follows the source's rate. A node that starts during a delay has nothing to compare with, and one whose new
source is nearer despite the delay takes that better estimate. A relay or archive node also trusts another region, since its whole region may be wrong; it stamps no images.
[P2 holds](rise-on-another-path.md) in each case.

**A delay that becomes one-way** (T12-1). An independent tester (a model) of that fix delayed both directions during the change of source, and then restored one. The bias had been
estimated once, as zero, so the clock moved. It is now estimated again whenever the shortest round trip falls, or the delay changes direction; `DelayThatBecomesOneWayAfterALossOfTheSourceMovesNoClock`.

**Tests.** In `TimebaseTest`, `LastingDelayOfANodeWithSeveralSourcesMovesNoClock`, `LossOfTheSourceDuringADelayMovesNoClock`,
`DelayedRigKeepsItsTimeThroughTwoLossesOfItsSource` and `NewReferenceWithAOneWayDelayMovesNoClock`. Each failed without its fix.
The tester's script passes. With a crash of the reference added, the delayed rig was missing from every frame before the second fix, and from none after it.
