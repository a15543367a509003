# Where the time of a tiled frame goes

Times run from a tile's last image to its last layer. [full-size-runs](full-size-runs.md#question-3) has the phases before and after, and [tile-planning](tile-planning.md) the earlier changes.
The limit is a frame's CPU time, about 140 ns a voxel, spread evenly over the cores of the encoders that were used. All rows are real processes with the scenario's faults, and one run each unless they give a range.

| Tiles | Stage and machines | Limit, ms | Half of the tiles: p50; p99 | 90% | All | Why the last were last |
|---|---|---|---|---|---|---|
| 1 | `world`, 300,000 voxels; four encoders to a host of 8 cores | 5 to 10 | | | 15; 72 | Not traced |
| 2 | `arena`, the same hosts | 3 to 5 | 14; 24 | As all | 18; 66 | Scene cuts and a power loss are in the p99 |
| 4 | Two-core encoders on one overloaded machine, no faults, before the changes below | | 17 to 18; 72 to 82 | As all | 33 to 35; 161 to 170 | The machine's load of 100 |
| 6 | `band`, 1.1 million; the hosts of `arena` | 3 to 7 | 15; 24 | As all | 21; 67 | The p99 was 31 until an encoder was replaced |
| 8 | `ensemble_small`, two-core encoders on one quiet machine, three seeds | | 17; 54 to 71 | As all | 24 to 26; 87 to 111 | The start; stalled and paused encoders |
| 16 to 26 | 3.2 million on 40 machines of four cores, with repeats | 6 | 16; 53 | 24; 97 | 30; 134 to 145 | See below |

## Why a tile's p99 was seven times its median
It was 120 ms against 17 on nearly every machine, and I expected the hosts. A temporary trace logged each frame's steps, CPU time and page faults, and a real-time thread on each core logged the host's stalls.
Of 702 tile frames over 70 ms, 261 were among an encoder's first 15 frames, with 7,800 page faults each. Only 54 of the others overlapped a stall, and most of the rest queued behind such a frame or had thousands of faults themselves.

The encoders had touched 704 MiB at their start to prevent exactly that, and it worked on one machine. On the cluster the nodes had host names. The resolver's thread allocated before `mallopt` limited glibc to one arena,
so the reserve was touched in a second arena, which unmaps each heap that becomes empty. A program of five lines reproduces it: 723 MiB at the peak, and 52 MiB resident. Encoders now run on TCMalloc, which needs no such limit.

| 3.2 million on 40 machines, in this order | One tile: p50; p90; p99 | All tiles: p50; p99 | Capture to last tile: p50 | Most memory of an encoder that ran only tiles, MiB |
|---|---|---|---|---|
| Before | 19; 42; 147 | 63; 220, in the run before the trace | 163 | 1,102 |
| TCMalloc, and a tile's fine layers at the priority of its fusion; not measured apart | 19; 36; 79 | 45; 135 | 165 | 745 |
| Other, quieter machines: **spares repeat the slowest tiles (chosen)** | 17; 30; 79 | 30; 134 to 145 | 131 | 747 |
| The same machines, with more steal on six of them: a target of 14 ms, 29 to 37 tiles (`3c187e49`) | 13; 25; 66 | 37; 205 | 142 | 743 |

The third row's machines and rigs were quieter than the second's, so those two do not show what repeats gain. Within that run, the slowest of *all* copies took 28 to 74 ms at the median of each 2 s, and 36 in the middle one.

## Repeats, hot standbys or smaller tiles
Without page faults, a tile of a given size still has a p90 of 1.7 times its median, and a slow phase lasts for several frames. The second row's trace was replayed, with each copy given the slowdown that another machine had at the same capture.

| Replay | All tiles: p50; p99 | Encoders |
|---|---|---|
| As run | 45; 167 | 18 |
| Perfectly balanced boxes | 40; 138 | 18 |
| Repeat the 4, 6 or 9 tiles that were slowest 100 to 170 ms earlier | 34; 110, then 32; 100, then 31; 98 | 22, 24, 27 |
| A hot standby for each tile | 28; 75 | 36 |
| The sizes alone, without any variation | 26; 42 | 18 |

Hot standbys come nearest to the p99, but double the encoders, the rigs' egress and the backbone, on which the roots are already the limit. Repeats get most of the median for a third more.
[The first comparison](tile-planning.md#spares-repeated-tiles-and-hot-standbys) had rejected them in the simulator, whose encoders do not vary, and had chosen the tiles by their long-term cost. A spare now repeats
a tile whose last four frames took 22 ms or more, on a stage of ten tiles or more. Smaller tiles gain less than their count suggests, since half a body with its margin is two thirds of a body. Three or four relays were overloaded with them, against at most one.

The planner's other constants have no effect. A model ran the real `TilePlanner` on the cells of 9 and 14 generated performers, with measured costs and noise. Nineteen single changes of its intervals, leads, prices and thresholds
gave 33 to 35 ms for the last tile, against 33.4; only a shorter target gave less, 31.6. The planner moves about 45 boxes a second, or each tile's two to three times.

## Hard cases
| Case | Result | Change |
|---|---|---|
| A cut from 1 to 24 performers, on two-core encoders (`tile_hard_cases.toml`) | **P5 failed with 2 fps,** and every viewer froze. The base encoders fused frames of 2.4 million samples for 0.4 s each before any delay was measured. At the start of the ensemble the same made subscribers start five base encoders, of which one passed 1 GiB | A frame that jumps to over 500,000 samples for each thread skips fusion. A half-size run on a busy machine then had no freeze, and met P5 |
| A pool too small for those 24 | The eight tiles had 6 layers or fewer in most frames, and a minority had up to 9. From 4 s after the cut, over 85% of the seconds were good | |
| Confetti and a strobe; performers who leave the volume; a cut back to one | 83 to 100% good seconds in each second. The tiles ended within a second of the last cut | |
| Nine performers in one heap of 1.5 m, in a corner (the model) | 17 tiles, half of whose frames were fused at 4 mm, while 20 encoders were idle: the demand ignored margins, which were 79% there | Margins beyond 25% count. 28 to 30 tiles, and a quarter of the frames |
| `arena`'s cut from four dancers to two with confetti, on many machines | Half of the frames had only the base layer for 3 s. A tile's frame count shows a pause of 2.5 s, so I infer that the tiles ended and started again | Tiles end only at a demand of 1.35 encoders, not 2.1. Not run again |

## A tile's calibration
The rigs of these scenes are exact, yet each had up to eight corrections. One tile holds half a performer, and a correction fitted there is extrapolated over 7 m.

| RMS error of the rigs after ten frames, mm; two seeds | Exact rigs | A depth bias of 2.7 and 3.1 |
|---|---|---|
| Whole images, one seed | 0 | 0.5 |
| One tile, applied from 0.4 mm | 0.9 to 1.1 | 1.5 to 1.7 |
| From 0.8 mm | 0.6 to 0.7 | 1.7 to 2.1 |
| **From 1.2 mm (chosen)** | 0 | 2.1 to 2.4 |

That protects a stage that was calibrated beforehand, and costs one that was not. Samples of several tiles in one estimate would serve both. `ensemble_small` had 86 to 92% good seconds before this change, with most of the loss
in its first 10 s, and 99.8% in the simulator, which does not calibrate. I suspect this cause, but it has not been run again.

On a machine with a load of 150 to 200, `test_tiles.py` failed in 3 of 10 runs: the calibrating tile was almost empty in its last frame, so `stage calibrate` reported rigs without overlap. A rig now keeps its last distance, and such frames do not count.
One of eight runs then still reported all six rigs as not calibrated. That was not traced.

With that fix, `ensemble_small.toml` had 85.7, 96.7 and 95.0% good seconds on seeds 11 to 13, where other seeds had 86.4, 92.2 and 87.5% before it. The first run's bad seconds are mostly freezes, and were not traced.
Before the fix, its eight encoders of two cores could not fuse it at 2 mm: a frame had about 510,000 points, and at most 1% of the archived frames were complete. Its longest gaps in detail were 367 to 633 ms.

## What stands in the way
The p99 of 70 ms allows 9 slow frames in 30 s. The start, the first 2 s of walking, in which bodies cross the cuts, the scene cut, and the scenario's stall and pause each have more, and a repeat starts three frames too late for them.
In the 2 s intervals of the last run without any of those, the slowest copy's worst frame took 54 to 128 ms. Only hot standbys came near 70 in the replay.
