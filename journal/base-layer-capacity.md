# Base quality within the base layer's cap

## Problem
`scenarios/links/rate_drop_heavy.toml` has eight performers with skirts. A viewer on the base layer alone saw an
error of 59 mm, where P5 requires 35. The encoder coarsened colors 16-fold and then left cells at 128 mm.

A point at the center of a 64 mm cell has an RMS error of 32 mm, and of a 128 mm cell 64 mm. Base quality
therefore allows only (35² - 32²) / (64² - 32²) = 6.5% of the surface at the coarser size: partial refinement is no help.

## Geometry before color
Geometry took only 1,532 of the 3,600 bytes for 12 dancers (7,471 cells, 1.64 bits each). Version 1 already allows
colors 256 times coarser, and the encoder had never used that. One frame of 1,000,000 samples, seed 3:

| Scene | Cells | Before: mm, luma dB | After |
|---|---|---|---|
| 8 with skirts | 7,838 | 58.9, 19.8 | 32.2, 19.7 |
| 16 dancers | 9,801 | 57.1, 21.4 | 31.8, 20.9 |
| 24 dancers | 13,595 | 73.4, 21.2 | 32.0, 18.6 |
| 28 dancers | 14,843 | | 32.0, 16.9 |
| 20 with skirts | 14,171 | | 32.1, 16.1 |
| 32 dancers | Do not fit | | 84.0, 20.8 |

Rejected:
- **Pruning cells with few voxels.** I expected a thinner shell to be cheaper. Dropping cells of up to 8, 32, 64
  and 128 voxels left 6,907, 6,113, 5,306 and 4,039 cells in 1,558, 1,586, 1,502 and 1,434 bytes; the last has 34.3 mm.
  The bits describe where the surface runs, and that does not change. A 6% gain does not pay for holes in nine layers.
- **A coarser grid.** Cells of 70 mm reach 35 mm and would hold 20% more surface, by arithmetic, with no margin,
  and the top layer would no longer have 4 mm voxels.
- **Reconstruction points on the surface.** They need a new bitstream version. Points on a hexagonal lattice reach
  35 mm at 131 per m², against our 310 cells; at an assumed 3 to 4 bits each that is 0 to 30% more surface. Not built.

## Telling confetti from a thin surface
A cell left the octree if it was sparse and had no dense neighbor. With 300,000 samples on 20 performers, whole
limbs met that rule. Errors in mm; p is the performer count, and the percentage is the share of confetti:

| Rule | 20 p | 28 p | 3 p, 70% | 1 p, 60% of 1,000,000 | 1 p, 90% |
|---|---|---|---|---|---|
| Sparse, without a dense neighbor | 40.0 | 45.5 | 32.2 | 31.9 | 127 |
| Connected clusters of at most 16 cells (`0d2344e`) | 31.8 | 32.1 | 32.2 | 126 | 140 |
| Chosen: the cell and its six neighbors together are sparse | 31.8 | 33.8 | 32.2 | 31.9 | 127 |

Dense confetti percolates into large clusters. At 90%, the surface has about as few voxels a cell as the confetti;
only a label from fusion can separate them.

## The label
A voxel is now labelled a particle if its cell is not planar and its sample has no adjacent pixel at a similar depth.
The rule above counts only unlabelled voxels. Sending every labelled voxel to the list of isolated voxels was rejected on
paper: the silhouettes of a thinly sampled crowd are labelled too, and would cost five bytes each instead of one.

In the same change, isolated samples may scatter with a variance of 3 square voxels instead of 1.2 and still become one
voxel. With 5 mm of depth noise, a particle had become several. The label accounts for the errors, and this for the bytes:

| Scene | Base error, mm | All layers, KB | Recall |
|---|---|---|---|
| 1 p, 90% | 143 → 31.7 | 822 → 350 | 1.00 → 1.00 |
| 8 p, 60% of 1,000,000 | 126 → 32.0 | 1,274 → 619 | 0.99 → 0.99 |
| 12 p, 50% of 600,000 | 119 → 31.8 | 1,034 → 563 | 0.98 → 0.98 |
| 2 with skirts, 40%, 5 mm of noise | 31.9 → 31.9 | 584 → 341 | 1.00 → 1.00 |
| 20 p; 28 p | 31.8 → 32.8; 33.8 → 34.0 | | |

Counting the labels is the likely reason that key forms now take 5 to 7% longer to encode at 300,000 points.

Of about 60 mixes of the scenario format's scene and capture fields, these still miss base quality: 20 performers with skirts in
an 8 x 6 m volume (111 mm) and six with skirts at 90 fps (110 mm), whose geometry alone exceeds the cap; and 80% confetti or
more while the rigs subsample for a starved encoder (37 to 51 mm), since rigs do not tell confetti from surfaces.

## Half the cap
With three dancers, colors took 85% of the base layer. A relay that has lost egress capacity serves more viewers with a
smaller one, so a live encoder now coarsens colors above half the cap, up to coarseness 7.

| Cap for three dancers, bytes | Base: bytes, mm, luma dB | 9 layers, KB | All layers, KB |
|---|---|---|---|
| 3,600 | 3,498, 32.1, 25.2 | 40.2 | 75.0 |
| 1,800 (chosen) | 1,754, 32.1, 25.0 | 42.4 | 77.3 |
| 900 | 783, 32.1, 23.1 | 42.6 | 77.5 |

From the second layer on, luma is the same to 0.1 dB. One dancer's base layer has 1,372 bytes and is unchanged.

The first version went up to coarseness 8, and failed the independent check of base colors. I had judged it by luma against
the samples, where the error of averaging over 64 mm hides the quantizer's. Against each cube's mean color, on that
check's 32 source frames:

| Highest coarseness for the target | Largest mean squared error (limit 128) | Base bytes: three, five, eight dancers |
|---|---|---|
| 8 | 133 | 1,480, 2,070, 3,240 |
| 7 (chosen) | 85 | 1,480, 2,440, 3,240 |
