# Tiled stages with large audiences

## Problem
Tiles must never cost a promise, or make a show worse than it is without them. [On many machines](full-size-runs.md), they seemed to do both: the world with 50,000 viewers lost its detail everywhere for 20 s after its stage
moved to tiles, and the ensemble of 5 million points missed P5 with 6 fps. The suspects were the relays' work for each viewer and for each child, roots that shed, and five encoders with one base layer.

## The world: one tile encoder with 47 subscribers
The status at 30 s settled it. The roots were at a load of 0.3, yet their own viewers had only two layers, so the loss was above them. The stage was a single tile, whose encoder had sent 4.2 GB in 344 frames:
3 Gbit/s, into a tunnel that carries one. It served the 10 roots and 37 other relays.

Those had bypassed the tree while a third of the relays were down or late. The candidates of a relay in `a/b/c` were its parents, its own region, and then the encoders, which serve two such relays for each *subregion*.
An encoder's frames are also the earliest, so the parents looked late from then on. The same relays had started the third to fifth base encoder. Without tiles, the primary and the standby would have shared that load.

| Option | Result |
|---|---|
| **Try each enclosing region before the encoders** | Chosen. In `RelayBackboneTest`, the loss of a region in the middle now adds no subscriber to the encoder |
| **A tile encoder serves at most 8 bypassing relays** | Chosen as the bound: a ninth has only the base layer until it returns to a parent, and everyone else keeps the detail |
| Take tiles from a relay while the base layer comes from an encoder | Not built. That relay was left because it is late or sheds layers |

Of the 142 relays that reported an overload, 126 had a load of exactly 1.0. That was a wrong egress limit of relays with several threads, which tiles had no part in.

## P5 at 5 million: the harness, and a real defect beside it
No viewer of that run had a second with under 25 frames. P5 counts frames of base quality, and two things lacked it.

- **The four decoding viewers, in about half of their seconds.** A frame whose checksum cannot be verified counts as unmatched, and the recording lacked layers of 10% of the frames; 41% in a later run. The harness took every tile from both roots,
  600 Mbit/s on a machine that also ran rigs, and was one more child of each root. It now subscribes to the tile encoders, once and without fast forms. This was the 6 fps.
- **Every viewer, at one instant.** The base layer of 14 performers in cloth has 11,000 nodes, which is just at its cap. Beyond it the nodes are 128 mm. I first took this for the whole cause, and it explains at most that instant.

| Error of the base layer in mm; base quality is 35 | Not upsampled | Once | Twice |
|---|---|---|---|
| 14 performers, 64 mm | 32.5 | 18.3 | 13.1 |
| 18 or 24 performers, 128 mm | 64 | 37.5 | 28.8 |

A viewer of a tiled frame gave the second level the rank of a distant slice, and the first only what the tiles' units left. From about 15 performers, anyone who omitted tiles could therefore fall below base quality for good.
`JobPlanner` now reserves the points and the decode time of both levels before it takes any tile.

## A relay's CPU time
`relay_benchmark --tiles N` serves a scenario's viewers from real tiles that finish 12 to 28 ms after the base layer. The machine was busy, so its times vary by 15%. A profile's total over its AES samples does not depend on that, since the bytes are equal.

| ms for each viewer-second; total over AES | `world`, no poses, 14 Mbit/s, 2 tiles | `band`, poses, 22 Mbit/s, 8 tiles |
|---|---|---|
| Untiled | 1.7 to 2.0; 6.2 | 3.8 to 4.0; 9.9 |
| Tiles: a poll every 4 ms, a block every 8 | 2.8 to 3.1; 11.1 | 5.1 to 5.7; 13.5 |
| **With 64 streams or more: the last tile wakes the senders, and one pass sends the base layer and all tiles** | 2.8; 9.1 | 5.4; 10.8 |

By the profiles, that saves about a fifth; the single timings do not show it. Tiles still cost 1.1 to 1.5 times an untiled stage. Most of the rest for viewers without a pose is that their blocks are private: parity and copies are 10% of the profile, against about 3%.
Shared tile blocks were not built. Each viewer has its own rung for every slice, so few would be equal unless such viewers were limited to whole layers again.

## `band` with 20,000 viewers
After these changes it still had 36% good seconds, against 19%, and 5 to 7 layers. Its 6 to 10 tiles were on time: 21 to 24 ms for the last. But base layers were 40 to 95 ms older at the first tier than at the roots.
Each root and each relay of that tier sent 530 to 680 Mbit/s, and several share a machine whose tunnel carries 1 Gbit/s. I infer that the tunnels were saturated; no run with fewer relays to a machine has confirmed it.
A relay with viewers takes every tile in every form. [Limits for each tile](tile-path.md#not-built) would lower that.

## Open
- A single tile on a faster machine costs the relays that factor, where a move of the base layer to that machine would not.
- A trial of tiles on a machine that it shares with the base encoder slows that encoder for up to 3 s.
