# What the standby encoder encodes

## Problem
The standby encoded the base layer until a subscriber asked for more. Each failover therefore left 2 frames without fine
layers in the archive, and 3 on the screens of a region 45 ms from the stage, at each of five phases of the frame interval.

## Options
1. **Base layer only**, as before.
2. **Encode everything, and send it on request.** Costs no bandwidth, and the archive can fill in from the spool. A root asks
   only after it has released the overdue base layers, so its viewers lack fine layers for at least a round trip, which is 3
   frames at 45 ms. Rejected on that count, without building it.
3. **Encode everything, and send it to the roots (chosen where the pool has room).** A root already holds the second path's
   frames until the first is overdue, so it now releases whole frames.
4. **The same for archive nodes.** Three more streams for nothing, since a report can wait for the spool.

A root that needs only the base layer, or whose viewers cannot use more, says so with `layer_limit`.

## Results
In simulation. The first two rows are from `EncoderFailover` in `simulator_test`. The others are a 60 s band scene of 600,000
points with one encoder failure, 10 relays in two regions, 3 archive nodes and 40 viewers, on one seed.

| | Option 1 (pool of 2) | Option 3 (pool of 4) |
|---|---|---|
| Frames without fine layers in the archive | 2 | 0 |
| The same on the worst screen | 3 | 0 |
| `archived_complete_fraction` | 0.9983 | 1 |
| Broadband `quality_switches_per_minute_p95` | 6.5 | 4.5 |
| Broadband `freeze_max_ms` | 83 | 83 |
| Egress of all encoders | 398 Mbit/s | 611 Mbit/s |
| Between relays | 357 Mbit/s | 356 Mbit/s |

The venue's uplink carries one more stream for each root, 11 instead of 7 here, and the standby needs a primary's CPU.
One 8-core machine has no room for that, so a pool of two encoders for each stage keeps option 1. `standby_layers` overrides the choice.
