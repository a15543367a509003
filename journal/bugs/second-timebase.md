# Nodes that were cut off started a second timebase

LIVE-6, found by an independent tester (a model) of the live path; ARCHIVE-6, by one of the archive; and W4, which the developers had accepted.

**Symptom.** An encoder and a relay restarted inside a partition. Viewers who had that relay as a standby fell to 2-11 fps, and when the partition
ended, the cluster's time stepped by 7 s. A new encoder whose file listed only itself, with a wall clock 1 h ahead, moved the cluster by 1 h.

**Cause.** A viewer fed the samples of all its relays into one estimator. An encoder started a timebase once any one node answered, or at once if
it listed none, from a persisted time that is up to 10 s in the future.

**Fix.**

- `ViewerClock` keeps a bound for each session, and follows only the relay that sends the media.
- An encoder that lists no other node starts no timebase. Requiring a membership from etcd was rejected: a show must start without it.
- An encoder that reaches fewer than half of the rigs waits until the persisted times have passed, so its timebase cannot be ahead of a running one.
  Of two wall clocks it takes the earlier.

**Cost.** A quick restart of all nodes while most rigs are off takes up to 10 s instead of 2.5 s.

**Tests.** `ViewerClientTest.IgnoresTheTimeOfStandbysWithAnotherTimebase`, and in `TimebaseTest`, `NodesThatRestartInsideAPartitionDoNotMoveTheCluster` and
`NewEncoderWithAnIncompleteMembershipDoesNotMoveTheCluster`.

**What remains of W4.** Two nodes whose wall clocks are both 1 h ahead see exactly what they would see an hour after a full stop, with the other nodes
still off. They must start then, and a timebase never steps back, so the cluster follows them. Likewise, a sole persisted time that is ahead looks like that of
the only node that kept its disk, and one under 30 s ahead like that of a node that missed a restart. Only a quorum would tell these apart, and it would keep a
venue from starting with most of its nodes off. `TwoWrongWallClocksInsideAPartitionDoNotMoveTheCluster` is the expected failure. Such a step [cannot break P2](hidden-clock-step.md).

**Half of the rigs.** An independent tester (a model) of this fix restarted an encoder and one of two rigs inside a partition, and the cluster's time
stepped by 6 s. A tie counted as a quorum on both sides. A start now needs more than half of the rigs, or else waits;
`HalfOfTheRigsThatRestartInsideAPartitionDoNotMoveTheCluster`.
