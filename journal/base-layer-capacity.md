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
only a label from fusion could separate them.
