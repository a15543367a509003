# Tiles: one stage on many encoders

## Problem
One machine encodes about 2.7 million voxels at 30 fps. Tiles that are fused and encoded apart must cost little, show no seams, and tolerate a missing or
repeated owner. The figures are from `slice_benchmark`, as in [slice-design](slice-design.md), offline and on a shared machine. No network or failover was run.

## Margins
Each tile gets its own samples, `FrameFuser` and encoder, on a plan that is four frames old. Fusion reads six more voxels. Options at a cut:

- **None.** The upsampler sees an edge of the surface, and opens a crack.
- **Coded.** 16 mm more at every level, cropped after decoding.
- **Context.** The trunk has the cells around the box, and no slice does. A tile's face is then like any cut between slices, and nothing is cropped.

Ratios are to one untiled frame. The seam error is within 16 mm of a cut, in the worse direction. The overall error of generated scenes stays within 2% with any margin.

| 14 dancers, 2 mm, 5.2 million voxels, 28 tiles | Samples | CPU | Bytes: 32; 16 mm rung | Seam error |
|---|---|---|---|---|
| None | 1.03 | 1.02 | 1.32; 1.11 | 1.96; 1.31 |
| Coded | 1.08 | 1.07 | 1.40; 1.16 | 1.05; 1.03 |
| 32 mm of context | 1.13 | 1.09 | 1.36; 1.11 | 1.06; 1.10 |
| **64 mm of context (chosen)** | 1.24 | 1.16 | 1.40; 1.12 | 1.00; 1.06 |

| With 64 mm of context | Tiles | Voxels at seams | CPU | Largest tile over the mean | Bytes | Seam error |
|---|---|---|---|---|---|---|
| 16 dancers, 4 mm | 9 | 0.4% | 1.00 | 1.19 | 1.11; 1.03 | 1.00; 1.08 |
| That, equal boxes through bodies | 7 | 4.0% | 1.05 | 1.15 | 1.15; 1.05 | 1.01; 1.10 |
| 14 dancers, 2 mm | 28 | 4.7% | 1.16 | 1.55 | 1.40; 1.12 | 1.00; 1.06 |
| 5 with skirts, 2 mm | 13 | 6.8% | 1.09 | 1.72 | 1.35; 1.12 | 1.01; 1.07 |
| `tum_sitting`, real, no fusion | 4 | 1.8% | 0.98 | 1.20 | 1.10; 0.92 at 1.05 of the error | 0.99; 1.08 |

The aims are 1.3 for CPU, 1.2 for the 16 mm rung's bytes and 1.3 for seams. The CPU ratio of the 4 mm dancers was 0.99, 1.17 and 1.00 in three runs. It leaves out the base
layer, planning, and the rigs' work. Without a margin, the pictures show black cracks across a chest and a head, and a gap through a real capture. With context they
show a few single pixels where a cut grazes the surface.

**The planner balances badly when a tile is smaller than a performer.** Asked for about 20 and 8 tiles, it made 28 and 13, some of half the size. It takes a
largest size; production should give it the count of machines, and weigh voxels instead of cells.

## Boxes or prisms
Each plan applies three frames late. Cells are cut faces for 100 cells; the largest tile over the mean (worst); and cells that change their owner, in % a second.

| About 8 tiles | 16 dancers, 2 s | 14 walkers, 5 s |
|---|---|---|
| Equal boxes, planned anew | 4.61; 1.07 (1.23); 1,075 | 3.11; 1.16 (1.55); 703 |
| Boxes in gaps, planned anew | 0.55; 1.20 (1.44); 327 | 0.23; 1.20 (1.73); 215 |
| **With a cost for dividing a previous box (chosen)** | 0.63; 1.22 (1.37); 22 | 0.33; 1.14 (1.48); 15 |
| That, every 6 frames | 0.76; 1.19 (1.26); 10 | 0.58; 1.15 (1.48); 12 |
| Never planned again | 1.39; 1.22 (1.29); 0 | 2.16; 1.51 (1.83); 0 |
| Prisms around k-means centers | 0.63; 1.18 (1.22); 2 | 0.09; 1.27 (1.57); 4 |

Prisms cut walkers less and move less. But even cuts through bodies meet the aims, and boxes are what `Region`, a rig, a relay and the compositor can test with
four comparisons. One planner then serves tiles and slices. Planning every sixth frame is enough. Commit `6872fcdc` has the prisms, the coded margin and the limit on a slice's extent.

## Missing tiles, and two owners
Each tile carries its own box. A cell is displayed by the first decoded tile whose box holds it, and otherwise by the base layer. That is a function from cells
to sources. Whatever plans the tiles come from, no cell has two sources or none, and no node needs to agree with another. It requires that a
tile codes everything in its box, so an encoder must not emit a frame for which it had asked the rigs for a smaller box.

| 16 dancers, 16 mm rung | Points | Error, mm | At the cuts |
|---|---|---|---|
| All tiles | 1,908,391 | 2.77 | 2.93 |
| Every other tile, then all tiles of a different plan | 1,908,282 | 2.77 | 2.81 |
| Every other tile, and the base layer | 1,178,251 | 8.11 | 6.52 |
| The base layer, upsampled twice | 153,597 | 13.33 | 14.00 |

The second picture cannot be told from the first. In the third, the base layer's surface lies about a centimeter off, so a cut through a body shows a step, and in
places a slit.

## Base quality for 24 performers
On 7 x 7 m, with the cap of 3,600 bytes. Base quality is 35 mm. Cells are bytes; error in mm without upsampling, after one level, and after two.

| Cells, from subsampled images | 24 dancers | 24 with skirts | 40 dancers on 9 x 9 m |
|---|---|---|---|
| 64 mm | 3,559; 32.5, 18.6, 13.9 | Falls back to 128 mm: **64.0** | The same: **64.0** |
| 96 mm | 2,712; 48.2, 28.1, 21.7 | 3,586; 47.9, 28.3, 21.4 | 3,585; 48.2, 29.2, 22.7 |
| 128 mm | 1,723; 63.6, 38.6, 30.9 | 2,961; 64.0, 37.6, 29.6 | 2,661; 63.9, 39.2, 31.8 |
| From the fused frame, as production decodes it | 3,495; 12.1 | 2,951; 30.9 at 128 mm | 2,598; 31.7 at 128 mm |

[base-layer-capacity](base-layer-capacity.md) rejected larger cells before there was an upsampler. With it, even 128 mm keep base quality. The failures
above have one cause: a subsample looks too sparse to be a surface, so its base layer forbids upsampling. An overloaded encoder uses subsamples, which probably is why 24
performers break P5; I did not reproduce that live.

Chosen: a base layer from subsamples allows upsampling, and a viewer always upsamples it at least to 48 mm, which is at most about 80,000 points. A base layer that is no
tile's trunk has its own grid, and takes 96 mm cells when 64 do not fit. That holds 40 performers at 29 mm.
