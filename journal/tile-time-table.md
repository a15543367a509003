# Where the time of a tiled frame goes

Times run from a tile's last image to its last layer, for dancers at 2 mm. [full-size-runs](full-size-runs.md#question-3) has the phases before and after, and [tile-planning](tile-planning.md) the changes that these runs led to.
The limit is a frame's CPU time, about 140 ns a voxel, spread evenly over the cores of the encoders that were used.

| Tiles | Machines | Limit, ms | Half of the tiles: p50; p99 | 90% | All |
|---|---|---|---|---|---|
| 1, of 400,000 voxels | `pipeline_benchmark speed --as-tile`, four cores of a busy machine, three runs | 14 | | | 21 to 30; 35 to 52 |
| 4 | Two-core encoders on one overloaded machine, no faults, two runs | | 17 to 18; 72 to 82 | As all | 33 to 35; 161 to 170 |
| 8 | The same | | 15 to 16; 53 to 134 | As all | 51 to 57; 195 to 222 |
| 13 to 17, of 3.2 million | 40 machines of four cores, `b8b73f4c`, with faults | 7.5 | 20; 97 | 40; 181 | 69; 264 |
| 16 to 27, of 5 million | The same | 8 | 18; 83 | 38; 233 | 73; 303 |

The rows for 4 and 8 tiles show the shape only: the load average was about 100 on 32 cores, the encoders waited for 6 to 12 cores, and the tiles had lowered their effort.

On the 40 machines with 3.2 million points, the encoders' threads computed for 23 cores, were in the kernel for 5, waited for a CPU for 18 and for a disk for 0.1. A machine with a tile was idle for 35 to 55% of the time, waiting for the next
frame's images. Four virtual cores run the event loop, two threads that read the rigs, two pools of four, and the tunnel between the machines, so a frame's tasks wait for each other's cores.

**The tail is each machine's own, not a slow machine's.** Every tile had a p50 near 18 ms and a p99 of 100 to 200 ms. With 15 tiles, some tile is in its slowest 5% in every second frame.

| Why a tile was last | Evidence | Since then |
|---|---|---|
| Page faults, as the heap grew past its reserve of 384 MiB | Profiles of seven encoders have up to ten bursts in 16 s, of up to 90 ms of CPU time each | The reserve is 704 MiB |
| The host took the CPU away | 4 to 6% of steal on average, and up to 20% | Tiles aim for 20 ms instead of 25, so a queue drains sooner |
| The scenario's stalls and pauses | They are part of the p99 | |
| The start: the base encoders get whole images for over a second, and every tile is cold | 31 to 45 frames dropped, all in the first 6 s, and a p50 of 114 to 120 ms until then | Not changed |

## What stands in the way
All tiles within 35 ms at p50 needs each of 15 to exceed that in under 4.5% of its frames. They did in about 10%. More tiles shorten each one but add machines that can stall. Beyond the changes above, only a second copy of a tile hides a stall,
and [the relay does not yet use two copies well](tile-planning.md#spares-repeated-tiles-and-hot-standbys).
