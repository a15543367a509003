# The cluster timebase

Every capture needs a timestamp that never decreases and that every node can compare with its own clock to within a few
milliseconds. A step back freezes all viewers until the clock catches up, since they display only increasing times.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Problem |
|---|---|
| Wall clocks with NTP | One stepped clock on a rig freezes the show |
| A leader elected in etcd | The show must survive the loss of that leader while etcd is down |
| Every node takes the maximum of its peers' estimated times | Each positive estimation error is kept and passed on, so the clock runs away |
| The maximum of proven lower bounds only | Safe, but a far region stays behind by its one-way delay, 40 ms |
| A tree by fixed rank that slews to estimates, and steps forward only on a proven lower bound | Chosen |

## Results

Simulated, in `tests/cluster/timebase_test.cpp`: drift within ±200 ppm, 1 or 40 ms one way, 0.5 ms mean jitter. 243 nodes
are within 4 ms of each other 3 s after a cold start and within 3 ms after 13 s, with at most 20 connections on any node.
After 300 s the cluster is within 2 ms of the reference node's own clock, so errors do not accumulate.

## What went wrong

- The first search widened for every node that answered "not synchronized". A cold start therefore connected every node
  to every other. Nothing failed; the test's run time of 9.5 s gave it away. Now a node that hears from a better-ranked node
  leaves the search to it, and the test takes 0.6 s.
- An encoder that restarted inside a partition was still unsynchronized 1 s after it healed, because handshakes were retried
  every 1.6 s. Unsynchronized nodes now retry every 0.8 s.
- That 0.8 s was shorter than a handshake and one request from a backbone delay of 100 ms on, so relays there never
  synchronized, and their viewers used the other region. Good seconds at 100, 120 and 140 ms were 0.85, 0.48 and 0.41, with P5
  failing from 120 ms; they are 0.94, 0.88 and 0.74 now that only encoders use it. These runs lose the far region for 6 s.
- Nodes slewed to the midpoint of their samples and claimed a fixed error of 3 ms. On 14 saturated real machines, queues in
  one direction moved clocks by up to 16 ms, and 163 frames were shown at 400-409 ms. The offset now moves only as far as
  the samples require, and the remaining uncertainty is summed down the tree into the viewer's error bound.
- A node took the shortest of its first three round trips as the path's symmetric delay. On real processes starved of CPU, a restarted
  rig's timestamps were then off by up to 195 ms, under a claimed error of 3 ms. The delay now counts as symmetric only once three
  round trips agree within 2 ms. A constant one-way queue at the start is still indistinguishable from distance. Widening a node's
  tolerance by its parent's error was tried too, and raised the spread of a healthy cluster from under 3 to 5.4 ms.

## Accepted cost

Two encoders that restart together, reach each other and nobody else for 2.5 s, start a timebase of their own. If their wall
clocks are ahead, the cluster steps forward when it meets them. The alternative, a quorum, would stop a venue from starting
a show with most of its listed nodes off.
