# Planning tiles

## Problem
[tile-design](tile-design.md) showed offline that tiles are cheap and seamless. Nothing made them. This entry has the source side: who plans, from what, and what happens when an encoder
fails, stalls or is simply too slow. [docs/tiles.md](../docs/tiles.md) has the rules, and [the time table](tile-time-table.md) the runs. Unless stated, real processes ran on a machine
that other builds kept busy, so single figures are noisy.

## Where it differs from [the specification](slice-format.md#plans-and-subscriptions)
| Specification | Product | Why |
|---|---|---|
| A tile id names a box | It names an encoder, and spares have one | Relays subscribe to spares, so a failover needs no handshake and no plan at the relay |
| Both base encoders plan | The author of the newest plan does; the other continues after 200 ms of silence, also as the pool reports it | Two planners would move every cut twice. A cut between the two changes nothing |
| `CutPlanner` | `divide_floor` | It takes weights and a count, two instants, and only the previous boxes as state. `CutPlanner` made 28 tiles when asked for 20 |
| An encoder must not emit a frame for which it asked for a smaller box | Rigs name the area that they used, and the box is the intersection | It needs no assumption about delays |
| 96 mm cells for a crowded base layer | Not built | 128 mm with upsampling keeps base quality for 24 performers (`CaptureEncoderTest`) |

## Rigs
Boxes are separable, so a sample's areas are the AND of two 64-bit masks, looked up by x and by z. Ranges with one mask are copied whole. Dividing an image of 156,000 samples takes 1.4 ms for 14 tiles
and 1.9 ms for 34. A spare asks for an empty area: it gets a few bytes a frame, and its frame matcher stays warm.

## How many tiles
The first rule divided the tiles' load, margins included, by an encoder's capacity. More tiles have more margin, so it held 13 encoders for four bodies, and never gave a solo act back.
Now the estimate ignores margins, and layouts of other counts compete by predicted duration times a price for each encoder.

## A saturated tile
A tile slightly over capacity queued 4 ms more each frame, up to 145 ms, then shed layers, and repeated that every second or two. Every viewer waited for it. `EffortController` tolerates that on purpose, for the archive's sake.
Its lower levels also saved little at 2 mm, since fusion is over half of the time. CPU of eight tiles of five dancers, over the full effort's:

| | No deltas | 9 layers | 5 layers | Unfused |
|---|---|---|---|---|
| Fused at 2 mm | 0.95 | 0.73 | 0.70 | 0.09 |
| **Fused at 4 mm (chosen)** | | 0.35, with deltas | 0.22 | |

On four cores the latency falls only to about 0.55, so the planner assumes 0.45. The ladder stays the same, so a change of level ends no delta chain.

| Each on top of the previous | Good seconds, %; switches a minute |
|---|---|
| Two performers on four tile encoders of two cores, real: one effort for all, from the median tile | 57; 235 |
| With fusion at 4 mm, and a forecast of walkers | 89; 92 |
| `ensemble_small`, simulated: the first of those | 84; 67 |
| The second | 88; 87 |
| An effort for each tile from its predicted duration, in which a quarter of the queueing counts as work | 94; 35 |
| A frame that starts behind two others is fused at 4 mm | 94; 24 |

The forecast's gain was not measured by itself, and the simulator's walkers move in steps that it cannot follow. Without it, cuts through walkers left 620 and 20 cells in two tiles within 300 ms.
With a horizon of 250 ms, no cut through a walker looked useful, so it is 130. Horizontal cuts would solve this; the bitstream has none for tiles.

The price is the archive: where the pool is too small, as in `ensemble_small`, about 1% of the frames have the top layer everywhere, against 19% before.

## Spares, repeated tiles and hot standbys
Commit `8b3226b6` has all three. Simulated: five dancers, 20 encoders of four cores, 16 viewers, one seed. *Failures*: the busiest encoder loses power five times. *Stalls*: five times, a random 30% of the encoders stall for 35% of the time.
Cells are failures; stalls. The complete fraction includes the start.

| | Encoder cores | Good seconds, % | Switches a minute | Archived complete, % | Mean age, ms |
|---|---|---|---|---|---|
| **Idle spares, one for eight tiles (chosen)** | 12.7; 13.3 | 96.7; 95.3 | 18; 40 | 92.9; 90.5 | 247; 248 |
| Those spares repeat the slowest tiles | 15.2; 16.1 | 93.8; 96.4 | 54; 51 | 93.5; 94.0 | 230; 243 |
| A hot standby for each tile | 23.5; 25.0 | 95.3; 97.8 | 47; 73 | 96.0; 95.1 | 195; 212 |

Repeats gain one to three points under stalls and lose as much under failures, and they double the switches. I suspect that the relay alternates between two copies, each time in key form, but did not trace it. The ages
are from before viewers stopped lengthening their delay for a dead tile. Hot standbys take twice the encoders and the backbone. They would be worth another look for an archive that must be complete.
[Real machines later showed](tile-time-table.md#repeats-hot-standbys-or-smaller-tiles) that repeats do pay on a stage of many tiles. Even a spare is optional: neighbours are already connected, and divide a lost box one frame later.

## What real machines found
The first run on 40 machines had 13 to 19 tiles of 22 to 33 ms, and a last tile of 160 ms.

| Cause | Fix |
|---|---|
| A new tile spent up to 0.8 s in page faults, looked slow, and was replaced by another cold one | One heap with 384 MiB, later 704, touched at start-up, on machines of up to 8 cores. The first 15 frames are not judged, and an encoder must be slow for 0.7 s |
| Four rigs were often late. Each encoder missed different images, and fewer than the median counted as a failure | It takes a fifth of them |
| The base encoders dropped frames, since subsampled images had always meant starvation | They queue frames as at full effort |
| Good rigs were flagged as misaligned. A crop removes occluders, and a missing pixel counted as free space | Not in a crop |

The second run had a last tile of 69 ms, and 10 to 35% of each tile's frames lacked layers while 20 encoders were idle. I attribute most of that to `EffortController`, whose backoff after a few stalls lasts up to 32 s; no
log shows it. A tile's controller now only decides whether it fuses at all, and the planner and the rule for late frames choose the rest. I first left level 1 out of the planner's choices, since it saves so little. A slow
encoder whose box could not shrink further then lost its top layers instead of its delta forms.

## Tiles that are worse than none
Of 500 generated scenarios, 32 limit the CPU of three or more encoders, and 14 of those start tiles. The limit is a share of recent use, so an idle encoder has almost nothing. Good seconds, %:

| Seed | 5188 | 5332 | 5196 | 5167 | 5406 | 5421 | 5046 | The other seven |
|---|---|---|---|---|---|---|---|---|
| No tiles | 91 | 76 | 54 | 51 | 96 | 73 | 86 | 61 to 99 |
| Tiles at any overload | 31 | 19 | 19 | 11 | 84 | 83 | 95 | Within 3 |
| **After a trial (chosen)** | 91 | 76 | 54 | 51 | 89 | 86 | 95 | Within 3 |

Seed 5167 misses 15 frames a second both without tiles (14) and with the trial (12.5). Seed 5406 was not traced.

## A tile of another capture
Eight real tiles on an overloaded machine gave viewers 10 invalid frames (P1). The base encoder skipped frames, so the relay's estimate of the frame interval grew, and half of it reached the previous capture's tile.
`FrameStore` now takes the shorter of the two streams' intervals, and joins nothing over 25 ms apart. Both seeds that had failed then had no invalid frame. With a load average of 60 or more, they still miss P4 and P5.

## Slices
Slices of 40,000 voxels are small at 2 mm, and the limit of 56 applies to each tile. 20 tiles had 169 slices, and 1.30 times the delta-form bytes of one frame at the 16 mm rung. Slices of the area that they have at 4 mm give 1.17.
One tile's latency on four cores did not change beyond the noise: 30, 27 and 21 ms against 25, 28 and 20. The largest part of the rest was each tile's own layer 0, whose colors were finer than a large frame's, and which has no delta form: 8.1 kB in 34 tiles, against 2.1.
Twice its color step gives 5.8 kB, and 1.18 times the bytes instead of 1.24; four times would give about 1.15. The tracks above it keep their steps, so only a bare trunk has coarser colors.

## Open
- The simulator's tiles are subsets of an untiled frame's slices, with costs from 4 mm scenes. It has no page faults, and fuses too cheaply at 2 mm.
- The top-down cuts are greedy: 12 equal bodies gain nothing from a seventh tile.
- An encoder that starts a large stage still asks for whole images first, and takes about a second to give that up.
