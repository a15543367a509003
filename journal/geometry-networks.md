# Geometry networks: occupancy coding and upsampling

## Problem
Version 1 spends 0.90 bits a point on the geometry of a studio capture, where G-PCC needs 0.74, and draws a coarse layer as
balls. A network can do better on both, but it must be exact on every platform and take tens of nanoseconds a node.

Figures are from `geometry_benchmark` on frame 52 of 8i loot at 9 bits (218,000 points, 77,000 nodes), on a busy Zen 5 core.
No capture was used for training. [geometry-speed](geometry-speed.md) has the later changes to both networks.

## Finding neighbors
The coder reads 26 neighbors and the upsampler 124.

| Option | Outcome |
|---|---|
| Index tables derived from the parent level, as in version 1 | Not built: three neighbors already took 87 instructions a node |
| One toroidal bitmap of 256³ nodes | Not built: distant surfaces alias, so the result would depend on the slices |
| A sweep over planes, with a dense array of columns for the nearest seven | **Chosen**: a counting sort, then a constant offset for each neighbor; about a quarter of the coder's time |

The coder sweeps along x + y + z. Nodes of one such plane are not in each other's context, so 32 are evaluated together.

## Coder
A softmax over two nibbles takes 1,024 multiplications a node for 32 units, and a normalization. One weight row for each prefix of
the occupancy byte takes 256, and gives binary decisions for a range coder, whose stream ends in one byte instead of sixteen.

| Change | Bits a point | Decode, ms |
|---|---|---|
| Version 1 | 0.90 | |
| 64 units | 0.554 | 3.8; 5.5 with 128-bit vectors |
| 32 units | 0.583 | 3.1; 3.8 |
| The next slot's logits computed between groups of range decoding | Same | 8% less; 20% less, in noisy runs |
| Five times the training steps | **0.579** | 2.7 |

Decoding time decided for 32 units: it costs 2% of a top layer's bytes. The 64-unit models are in commit 39bc36b.

These did not pay, by training loss on smooth surfaces:

| Change | Effect |
|---|---|
| Three more coded neighbors, at (-1, -1, 1) and its permutations | 1.0% fewer bits for 30% more table rows |
| The three at distance 2 along an axis | 0.6% |
| Twice the range for the output weights, many of which were saturated | 0.3% more bits, which is within the variation between runs |

The networks do not adapt, so there are eight for different surfaces, chosen for each stream by successive halving on samples. I
expected real captures to need real training data. Random figures with folds, voxelized at random thicknesses, sufficed, and a simulated
depth camera gives 1.62, 1.76 and 2.17 bits on the three Kinect clouds (G-PCC: 1.82, 1.98, 2.25). Unlike anything in training, white noise
and scattered points stay within 3% of version 1; a solid cube takes 0.17 bits instead of 0.14.

## Upsampler
Level 1 has three quarters of the nodes and gets a 125-32-8 network; higher levels get 125-64-32-8.

| Levels predicted | RMS error of node centers, voxels | Upsampled | ms |
|---|---|---|---|
| 1 | 0.87 | 0.37 | 1.4 |
| 2 | 1.94 | 0.62 | 2.3 |
| 3 | 3.96 | 1.16 | 2.8 |
| 4 | 7.99 | 2.44 | 2.8 |

The aim was 1.4 ms for 300,000 points; this is 1.9. Five times the training, with 10% more weight on occupied slots, changed only the
last row (2.58 before). Repeated prediction closes the gaps of a Kinect cloud, which then has up to 2.6 times its points.

Nearest-neighbor errors hid a defect that the pictures showed. Where a flat surface lies along an axis, both halves of a node are just under
50% likely, and whole patches vanished. Holes are counted in three projections of a fused dancer, with two levels predicted:

| Rule | Holes, voxels | RMS error | Points over the original's |
|---|---|---|---|
| Positive logits | 1,069 | 0.613 | 1.12 |
| Thresholds of -0.2, and -0.4 at level 1 | 51 | 0.647 | 1.27 |
| **Chosen:** the likelier slot of each empty pair, along axes without a face neighbor | About 120 | 0.619 | 1.14 |

The renderers cover the single missing voxels that remain.

## Printed fabric
Generated clothes were much easier than real ones. With the print, version 1 needs 39.7 KB instead of 31.1 for a dancer, at 1.9 dB less
luma. The demo show has it. Scenario files keep plain clothes, because their luma thresholds were set for those.
