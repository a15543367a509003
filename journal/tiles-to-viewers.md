# Tiles from a relay to a viewer

[slice-format](slice-format.md) sketched this path, and [docs/delivery.md](../docs/delivery.md#tiles) describes the result. Figures are simulated with `--coarse-content`, one seed each, unless stated.

## Problem
The offer, the selector, the block header, the playout buffer and the display gate knew one stream, whose layers arrive in order from one encoder. A tiled frame has up to 63 streams. They arrive at
different times, their boxes move every few frames, and any of them may never come.

## Decisions
| Question | Choice | Reason |
|---|---|---|
| One selector for all slices, or a budget for each tile? | One set of prices, and a `StreamSelector` for each tile | At given prices a tile needs no other. So a tile that is new, late or a duplicate is chosen alone and matches its neighbors. A stage without tiles is the case of one stream |
| What does an omitted tile cost? | The errors of its own layer 0, upsampled once | The base layer has no errors by region, and its cells are about as large |
| Which tiles does a frame have? | Those that arrived lately, with the boxes in their layer 0 | A plan may be stale, and a spare takes a box without one. A gap between the boxes shows that a new tile is on its way |
| How does a sender learn of a tile? | It polls every 4 ms while a frame is open | Twenty tiles arrive in about a hundred parts. Waking every viewer for each was estimated at more than the relay's whole CPU time for a viewer, and not built |
| Who decides to stop waiting? | The relay, with a last block that may be empty | First the viewer was to stop at its playout time. But it cannot tell a late tile from a block that jitter delays, for which it should wait as it does for one stream |
| A late tile after that block | It is not sent | It could not be displayed. Until then it follows the others in its own block |
| Where is P1 checked for tiles? | With the gate's own `ReferenceChain`, on the client's thread; the gate enforces the result | The masks of 63 tiles are 16 KB. A `ScheduledFrame` is copied through a lock-free queue and between WebAssembly instances |
| Loss reports | One mask of the tiles that were decoded as sent | The viewer cannot name a tile whose block header was lost |

A tile's header takes under 45 bytes with three slices and three units, since roles are not repeated and voxel sizes are left out.

## What went wrong
- **A dead tile delayed everyone.** Each frame that the relay closed without a tile raised the viewer's playout delay. It now does so only once that tile has arrived after all.
- **The selector chose layers that an overloaded tile did not emit.** The offer keeps the costs of every layer that it has seen. Viewers of the front row planned 85 KB and got 57. The bytes matched after the fix, and the good seconds stayed the same.
- **The first frame after a return to one stream had only the base layer,** because the level had no costs yet. That frame now waits for all its layers.
- **The least price of bytes** is relative to the size of the choice. With every tile omitted that is the base layer, and by arithmetic no tile of a large stage would then pay. A choice now counts as having all trunks.
- **The selector's two thresholds were equal:** it spent 22% more bytes for 2.7% less loss, and saved them again for 1.8% more. A test showed it when the luma weight changed.

## Good seconds in `ensemble_small.toml`
The first run had 90.3%, and nearly all bad seconds lacked detail in the cohort `floor`: 15 to 40 Mbit/s with 1% loss, 50 ms of jitter and a varying rate. I suspected the tile blocks. But the same viewers had
only 91% from one encoder without a CPU limit. Of a mean capacity of 25 Mbit/s, their payload was 8.

The table is for 24 such viewers and 20 s of the first scene, without faults. Each row adds to those above.

| Change | Tiles: good, %; payload, KB a frame | One stream: good, % |
|---|---|---|
| None | 78.7; 29 | 90.9 |
| A repair round needs time for three times the jitter, not nine. Parity falls from 25% to 8% with tiles | 85.2; 35 | 92.2 |
| Luma weighs 0.08, not 0.04. (0.02 cost 4.7 points; 0.16 gained 1.6 more for 1% of view error) | 87.5; 35 | |
| The jitter before a train is not busy time | 91.9 | 97.9 |

The last change needed a limit. A cellular link's bursts look like jitter too. These are means of three seeds for 18 viewers on the LTE trace, and 15 on busy Wi-Fi, in the arena at `cores_8`:

| | LTE: good, %; luma, dB | Wi-Fi: good, %; switches a minute |
|---|---|---|
| Before | 85.5; 30.8 | 99.6; 20 |
| Three times the jitter for parity | 85.6; 30.8 | 99.6; 16 |
| And all jitter excused | 82.9; 31.2 | 99.6; 19 |
| At most 10 ms of it | 84.5; 31.0 | 99.5; 21 |
| **At most 20 ms, and less below a service rate of 12 Mbit/s (chosen)** | 85.0; 30.8 | 99.5; 19 |

Together, the two changes raised the bad seconds of `links/shared_link_churn.toml` to 2.07% on four seeds, above its limit of 1.53; each alone stayed within it. Its streams have about 4 Mbit/s and share their links, so they also wait for each other.
Limiting only the excused wait to streams above 4 to 8 Mbit/s left 1.88%. With the parity's rule limited to streams above 8 Mbit/s too, it is within the limit. Four seeds cannot separate these steps from chance: on 20 others, `7e0a01a5` had 1.54%, both changes 1.70%, and each alone 1.63 and 1.86%.
56 viewers of the
cohort `floor` kept the gain: 98.8% good seconds and 36.8 dB before both changes, and 100% and 37.2 dB with or without the limits.

The rest was at the source. A tile's encoder just over its capacity fell 4 ms further behind with each frame, up to 145 ms, before it shed. With an effort for each tile, the whole scenario had 93.8%, and with the changes above 99.6%, at 22 switches a minute.
Seeds 1 and 2 at `a144dcb5`, where a dead tile no longer lengthens the playout delay, had 98.4% and 99.9%, at 28 and 43 switches. The file's seed at `4ab9133a` had 98.4% and 32. So the target of 15 switches is missed.

On real processes, a copy with two performers and seven encoders of one core had 89.5% on a busy machine, with every required criterion met. Its tiles mostly had 9 of 11 layers, the front row a median deficit of over 2 dB, and 4 to 6% of the frames closed at the playout deadline.

## Scoring
One frame in two seconds is measured at every level, as for one stream. A displayed frame's patches take the level of the tile whose box holds them. Tiles of one frame may differ in their ladder or density, so
each such *kind* is measured apart, and a patch that the measured frame has in another kind gets the kind's mean error. A test compares five mixes of tiles and base layer with a direct measurement of the decoded points: they agree
within 15% in geometry error, and 10% in view error. Measuring every displayed frame would take about three core-hours for 60 viewers (calculated).

The first real runs had 11% of their seconds below base quality, all while the performers walked. A box that a walker had just left was empty, but still held patches of the measured frame, and they were scored as a hole.
Those now go to the nearest slice of another tile. A tile that is wrongly empty still counts, since screening gives its frame a measurement of its own.

A simulated tile is a subset of its sample's slices. Its score thus omits the seams, and what fusion at a coarser voxel size changes.

## Pictures
`watch` showed one dancer with 2 mm voxels in six tiles of live encoders, on 380,000 points. Drawn at 2 mm a pixel from three sides against a bright background, the cuts could not be found. The page played two tiles with its workers.

## Relay CPU
Real processes on a busy machine: one relay and 60 viewers of the band's cohorts, with poses. Cells are samples of a 6 s profile. Each change has its own pair of runs, with `7e0a01a5` first.

| | Mbit/s a viewer | All | Copies | Parity | `malloc` and `free` |
|---|---|---|---|---|---|
| `7e0a01a5`: blocks in a cache of the thread, with one shared buffer | 17.7 | 19,952 | 2,790 | 1,079 | 865 |
| A block belongs to its viewer, and sums its parity as its fragments leave | 18.5 | 20,485 | 2,177 | 707 | 1,360 |
| `7e0a01a5` again | 17.6 | 18,937 | 2,590 | 1,054 | |
| **That block recycled once it is sent; units prefetched; the last fragment padded before parity** | 18.4 | 16,428 | 1,051 | 743 | |

Other viewers' bursts had overwritten the shared buffer, so over a third of the bytes were copied again for the parity. The first change removed that and gained nothing in all: three alternating pairs had 0.28 to 0.30 cores on both
sides. Its blocks lived for 400 ms, so each was cold memory from `malloc`. The three parts of the second change were measured only together, and only once: encryption also fell by 13% in that run, so some of its 13% is probably noise.
On a quiet machine, the relays of `band.toml` then took 1.0 to 1.1 cores for 15.6 to 16.2 Mbit/s a viewer (`3657df46`, seeds 1 to 3). The baseline took 0.70 to 0.80 for about 10 Mbit/s, in other runs. That is
still about 1.4 times, so the floor of 1.25 is **missed**. The kernel has about 40%, most of it for each send.

**Tiles cost more for each viewer,** since their blocks are never shared or merged with the base layer. With 150 viewers of a solo act without poses, one stream took 21,000 samples at 8.2 Mbit/s. Overloaded tile encoders, whose frames
stay open for long, took 18,500 at 1.9 Mbit/s. With all senders polling in one wakeup, and only after a change, that was 15,800 at 3.7 Mbit/s. Equal rates were not compared.

## Not done
- **Decoding slices as they arrive.** The planner divides the decode time and the points among all tiles, and knows them only with the last block. A job that starts earlier also needs a decoder that accepts further units, in three drivers.
- **Shared blocks for tiles.** A large audience without poses would need them once a solo act moves to a tile.
- **Layers by tile upstream.** A relay takes the same number of layers of every tile.
- **Tiles behind a lost packet.** A block yields its tiles in order, so a loss that is never repaired also costs the less important tiles behind it.
