# Tiles between nodes, and in the archive

## Problem

[Tiles](tile-design.md) existed in the codec only. A stage of 5 million voxels is about 300 Mbit/s from 20 encoders, any of which may be late, dead, cut off or duplicated.
No tile may delay another or the base layer, and a stage without tiles must cost what it did. [slice-format](slice-format.md) had a sketch; this entry has what was built.

## Between nodes

| Question | Chosen | Not built, and why |
|---|---|---|
| One flow or many? | A flow for each tile id on the existing connection, with the id as its channel. Sender, receiver, repair and parity are the base stream's | Shared blocks, as toward viewers: a block would wait for a tile, and a loss would stall the tiles behind it |
| Who learns the plan? | Nobody below the base encoders. Direct subscribers get a hash of each listed encoder's name, at most 630 bytes whatever the names. Boxes are in each tile's layer 0 | The plan down the tree and in the spools: it changes five times a second, and can differ from the tiles that arrive |
| Two planners? | A root takes the union of both lists, and forgets an encoder after 1.5 s | Following the higher plan number needs an order, and saves only idle subscriptions |
| Two owners of a box? | Both streams are forwarded. The viewer's sender takes the first to finish | A choice at the root would have to hold one back |
| A failed tile encoder? | No health check. Spares are subscribed in advance, so their first frame needs no round trip | |
| A failed parent? | The [notices and requests](slow-parents.md) of the base stream, for each tile | |

`backbone_benchmark` sends synthetic tiles through two real roots to eight children, on loopback. The machine was shared, with 10 or 12 reserved cores, so each pair of rows is from three alternating runs.
It has 20 tiles and 300 Mbit/s. All tiles finish together, and the base layer 1 ms later, which is the worst case for both.

| Step | Cores of the two roots | Base layer, p50 ms | Last tile, p50 ms |
|---|---|---|---|
| *Trunks at 1 ms, all other layers at 11 ms* | | | |
| Send each layer as it arrives | 0.43-0.57, 0.25-0.32 | 9.3, 9.7, 11.7 | 10.5, 10.6, 13.5 |
| **Send tiles in batches of four flows** | 0.56-0.62, 0.02 | 1.5, 2.0, 1.9 | 11.7, 13.7, 13.9 |
| That again, with every tile from the active parent | 0.60-0.67, 0.04 | 1.9, 2.5, 2.7 | 12.5, 13.8, 15.1 |
| **Each parent sends half of the tile ids** | 0.35-0.44, 0.28-0.35 | 1.7, 2.6, 2.9 | 8.4, 12.5, 12.2 |
| *A layer every 2 ms* | | | |
| Blocks 3 ms apart, as in the base stream; 32 cached for each tile | 0.58-0.62, 0.46-0.50 | 2.3, 1.9, 1.6 | 7.7, 7.3, 6.3 |
| **Blocks 12 ms apart, layer 0 with layer 1; 6 cached** | 0.41-0.43, 0.30-0.34 | 1.8, 1.6, 1.6 | 10.1, 9.0, 9.4 |

In the first row the base layer waited in the root's socket behind 10 ms of sending. Children then took the idle root for faster and changed to it, so the load was shared by accident. That suggested the fourth row.
The last step costs 2.5 ms, since more bytes wait for the last block. It was taken because the roots, not the delay, were the limit on real machines. Its two parts were not measured separately.

### Where the time goes

The final design with eight children, in ms from the encoders' last layer to a child: p50 and p99 over the frames. One run each, and three for 20 tiles.

| Tiles; Mbit/s | Half of the tiles | 90% | All | Cores of the busier root | Complete frames |
|---|---|---|---|---|---|
| 4; 60 | 0.6, 4.2 | 1.0, 6.1 | 1.0, 6.1 | 0.13 | All |
| 8; 120 | 1.2, 4.0 | 2.9, 7.4 | 2.9, 7.4 | 0.21 | All |
| 20; 300 | 4.1-4.3, 8.3-9.5 | 6.7-7.5, 12.4-13.5 | 7.8-9.0, 14.1-15.1 | 0.40-0.43 | All; once all but one |
| 40; 600, two runs | 8.7-9.4, 15.1 | 13.1-14.3, 21.5-25.3 | 14.7-16.2, 23.1-29.7 | 0.66 | All; 80% |
| 63; 300 | 9.1, 26.9 | 16.1, 48.5 | 19.5, 51.7 | 0.69 | 41% |

The last tiles are last because one thread sends them in turn. With 20 tiles a root sends 5 MB for each frame, about half of them after the last layer. On a 10 Gbit/s card those would take 2 ms, against the 8 measured.
A root's profile is flat: 52% is the kernel, and half of that the wakeups of receivers on loopback; 7% is AES, and 8% the allocator. Further gains need a second sending thread.
The cost follows the number of flows more than the bytes, and near 0.7 cores a root starts to shed layers. So about 40 tiles is the limit for a root with eight children.

### Fast forms

On 40 machines with 3.2 million voxels, the roots were overloaded with four children each. The simulator and the benchmark had not shown that, because they lacked a property of real tiles:
each is small enough for a [fast form](../docs/bitstream.md#the-fast-form) of every layer, which an untiled frame of that stage is not.

| MB in 10,000 tile layers at a relay; two performers on real processes | Key | Delta | Fast | A viewer's Mbit/s | Good seconds, % | View error p50; p95, px |
|---|---|---|---|---|---|---|
| Fast forms of all layers | 23-24 | 3 | 59-65 | 31-39 | 96, 99, 96, 76, 90 | 0.87, 0.97; 1.23, 1.47 |
| **Only of 8 mm and coarser** | 24-29 | 3 | 15-16 | 17-22 | 86, 83, 92, 87, 81 | 0.86, 0.97; 1.32, 1.59 |

The runs alternated on a busy machine, with overloaded encoders and slow decoders on 60 Mbit/s links. The view's median error and luma did not change, at half of the viewers' bytes, but good seconds were lower in four of five pairs.
A root that requests the fine fast forms only while the stage is small would keep both gains. That was not built. A tile encoder sends archive nodes no fast form at all.

### Not built

A subscription has a layer limit for each tile, and a relay without viewers takes only what its children need. A relay with viewers uses one limit for all tiles, since any viewer may turn its head,
and the selector needs the costs of the layers above its choice. A limit from each tile's recent choices would help relays with few viewers.

## In the archive

| Question | Chosen | Not built, and why |
|---|---|---|
| Segments | One for each second, with a flat list of tiles that readers join to frames by capture time | Tiles inside frames: a tile encoder's spool has no frames. A segment for each tile: 20 times the commits and manifest entries, and no atomic report |
| Commit records | Unchanged. The hash covers the tiles, and the two layer counts differ by the most layers that any part of the stage lacks | New fields: every reader of completeness already compares those counts |
| What is missing? | Whatever the boxes of a frame's tiles do not cover | The plan in the spools |
| A silent tile encoder | Report after 800 ms, name the frames, and add a supplement when it returns | Waiting, as for a primary: one dead machine of 20 would turn whole seconds into a gap |
| Supplements | One takes the tiles of every spool that answers, and an interval may have 31 instead of 8 | One for each encoder: the ninth tile would have stayed in its spool forever |
| Tiles without a base layer | No report | A report would hide a gap |

A decoder keeps only the references of the previous frame's tiles. So a tile is stored in key form after any frame that lacks it, and also if it has no frame itself, since a supplement may add that.

I first left the work on the archive node's event loop. A second of 300 Mbit/s is 16 MB, and takes 25 to 50 ms to cut and 30 to 55 to serialize; a merge takes 30 to 70 more. On 40 virtual machines, where page faults are slow,
each node then dropped 115,000 to 245,000 packets in 30 s and fell 4 s behind. I infer that the drops forced merges, which caused more drops. That work now runs on two workers, and the process keeps its freed heap.
In the next run, which also lacked the fast forms, no archive node dropped a packet, and four samples of the lag were 0.8 to 1.6 s. A root's memory fell from 400 to 100 MB, but one or both roots still shed layers in three of the four samples:
those machines send through a tunnel that segments and checksums each packet in software.

Simulated with six tiles: partitions of a tile encoder from the archive, from the encoders and from the relays, a root's power loss, 4 s without archive nodes with a tile encoder's power loss, a hold, and 2% loss.
Every frame was reported, none differed, and no held frame was displayed or exported. The only frames without a tile were those at the start, and those whose encoder was unreachable at the report.
The same faults without the hold, on real processes with five tiles, had no mismatch and no tile with fewer layers than its encoder had emitted.
With all archive nodes stopped for 4 s, and then a tile encoder for 9, `export` lacked a tile in 128 frames, and in 8 with `--include-supplements`.

A rebroadcast decodes whole seconds ahead and sends them from one process. It took 1.5 GB for 360,000 voxels, and its stage was tiled again. It will not keep up with millions of voxels; that needs a rig for each tile.
