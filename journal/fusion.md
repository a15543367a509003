# Fusion: thin surfaces and a block hold

## Problem

The baseline averaged the samples of each voxel. With 2.5 mm of depth noise, a performer's 2 m²
became a ragged shell of 186,000 voxels, where a surface needs about 105,000. It cost 82 KB a frame,
and a delta saved only 11% on a performer who stood still.

Figures are from `pipeline_benchmark rate`, seed 1, all layers. "Scene" is the error against a dense
noise-free capture; "samples" is the load test's error against the noisy samples. The codec changed
during this work, so compare only within a table.

## Spatial filter

Rejected on paper: a signed distance field needs oriented normals, which cancel on cloth that is
seen from both sides and do not exist for confetti. Projecting samples onto fitted planes leaves
about 40% of the columns empty with three performers, and holes are expensive to code. Chosen:
unoriented plane fits from moments, which need one vector addition per sample, and voxels generated
from the plane.

| `walk` | Voxels | Key / delta KB | Scene mm, dB | Samples mm, dB |
|---|---|---|---|---|
| Baseline | 186,000 | 82.6 / 80.4 | 2.72, 33.5 | 2.01, 37.1 |
| Plane fits and a color kernel | 106,000 | 39.7 / 36.6 | 2.18, 34.6 | 2.82, 34.6 |

The cost is in the last column: a denoised surface is farther from the noisy samples. It stays
within the concert's 3.5 mm and 33 dB.

| One change | `walk` key KB, scene mm | `trio` key KB, scene mm |
|---|---|---|
| None | 38.3, 2.19 | 109.9, 2.27 |
| No planes; only drop voxels with few samples | 62.2, 2.58 | 164.6, 3.10 |
| Thickness limit 0.4 instead of 0.7 | 38.6, 2.18 | 110.5, 2.26 |
| No thickness limit | 38.3, 2.19 | 109.6, 2.28, and 0.7 dB less against samples |
| Neighbor color weight 0.07 instead of 0.15 | 39.5, 2.19 | 112.5, 2.35 |
| Neighbor color weight 0.3 | 37.1, 2.19, and 0.4 dB less against samples | 106.8, 2.27 |

Away from the tuned case (`dance`, scene mm): no noise 2.21; 6 mm noise 3.19; four rigs 2.56;
100,000 samples 2.25; 30,000 samples 3.67, where most windows are too sparse for a plane.

## Temporal filter

A block of 16³ voxels is repeated exactly if it matches the previous output within noise. An
exponential average per voxel was not built: it lags behind lighting, and never makes a delta empty.

| Delta KB (key 37.9) | `static` | `sway` |
|---|---|---|
| No filter | 21.6 | 25.1 |
| RMS color limit 3 | 16.6 | 22.6 |
| RMS color limit 5 (chosen; errors within 0.02 mm and 0.1 dB) | 13.3 | 20.9 |
| RMS color limit 8 | 12.9 | 20.5 |

A throwaway prototype also repeated blocks under the best integer shift, found by exhaustive search:

| Key / delta KB, saving, luma against samples | `sway` | `walk` |
|---|---|---|
| No shift | 30.7 / 21.1, 31%, 33.8 dB | 30.8 / 27.8, 10%, 34.1 dB |
| Shift, same limits | 32.8 / 19.7, 40%, 33.5 dB | 32.9 / 28.8, 13%, 33.8 dB |
| Shift, looser limits | 35.4 / 18.7, 47%, 32.7 dB | 37.7 / 31.4, 17%, 33.0 dB |

Much of that saving is a larger key form, probably from seams between shifted blocks; `walk` gets
larger in both forms. It was dropped. The targets of 50% on `sway` and 25% on `walk` and `dance` are
missed: a surface that moves by a fraction of a voxel has other voxels, noise or not.

## Outliers and confetti

Both are single pixels in each image, so no image filter can separate them. They differ in that
several rigs agree on a particle. Requiring two samples let chance pairs of outliers through: on
seed 7, `static` had a scene error of 4.73 mm instead of 2.19. Three are required now.
Two outliers in adjacent pixels with nearly the same depth still pass: one voxel in 100 frames of
`dance`. Requiring both neighbors to agree would also erode sparse captures, so it was left.

## 2 mm voxels

A window of six voxels is 12 mm there, too narrow for 3 mm of depth noise: many fits failed, and the shell stayed thick. The window is now
3³ cubes of 2³ cells, which needs no wider margin and no more additions. A window of 5³ cells would take 125 additions; it was not built.
A cell more than 2.5 voxels from its plane used to yield voxels at the limit of its range; now it yields none and claims no columns.

| Three dancers, 1,000,000 samples: KB, scene mm, dB | Five layers | Seven layers | All |
|---|---|---|---|
| 4 mm voxels | 10.3, 2.74, 32.3 | 25.8, 2.34, 33.7 | 80, 2.20, 35.0 |
| 2 mm, before | 18.5, 2.81, 32.1 | 52.2, 2.22, 33.8 | 543, 2.00, 35.8 |
| The wider window | 14.1, 2.49, 32.4 | 36.9, 1.89, 33.9 | 357, 1.71, 35.7 |
| No voxels from distant cells | 12.8, 2.59, 32.5 | 32.3, 1.89, 34.0 | 271, 1.59, 35.9 |

The last rule also saves 1-3% with 4 mm voxels, at the same errors.

## Speed

`trio` went from 16.5 to 12.8 ms and `sway` from 9.8 to 8.2, on a shared Zen 4 core. The aim was half. Each gain is from one profile:

| Change | Gain |
|---|---|
| Moments as eight wrapping integers instead of twelve floats, moved to the cell's center after summing | 40% of the window sums |
| A temporal filter without branches, whose color and neighbor tests see only the remaining candidates | 30% of the filter |
| Ranges split among bricks without branches, a cache before the hash table, and copies of one size | About 15% of binning |
| Table entries that are offsets instead of indices | 15% of the color sums |

No part now has over a fifth of the time. Most of it is loads that miss the L1 cache, so fewer instructions gave less than I expected.

## Mistakes

- The first plane fits gave 57 KB and ignored their thresholds. The margin had been subtracted from
  the lane that counts samples, so each sample counted five times. A sweep without effect showed it.
- Luma from 4,096 queries varies by 0.7 dB, more than most effects here. The benchmark uses 20,000.
- Cutting the color kernel from 27 to 7 voxels for speed looked free with one performer. With three,
  adding the 12 diagonal neighbors where samples are sparse gained 0.6 dB and 5% of the bytes.
