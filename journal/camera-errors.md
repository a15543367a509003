# Real cameras' errors

Real cameras see the floor, and each has its own depth bias and color gains. Fusion then gets several surfaces instead of one.

## Result

`pipeline_benchmark rate --scenes dance trio --frames 7 --seed 7`, top layer, with `--floor --depth-bias-mm 10 --color-gain-error 0.15`.
The seed was not used during development. The floor is removed in both rows with errors.

| | Bytes a frame, dance; trio | Error against the true scene, mm | Luma against it, dB |
|---|---|---|---|
| Clean cameras, no calibration | 18,197; 67,591 | 2.20; 2.24 | 36.4; 36.3 |
| Clean cameras, calibrated | 18,056; 67,180 | 2.22; 2.29 | 36.3; 36.3 |
| Errors, `--calibration-frames 0` | 83,941; 202,939 | 4.93; 4.67 | 31.9; 31.8 |
| Errors, calibrated from 15 frames | 18,202; 67,706 | 2.21; 2.28 | 35.0; 35.2 |

Part of the remaining luma error is the mean gain error of all twelve rigs, which overlaps cannot show.

## Estimation

Random patches of each image are projected into the others. Each pair gives a distance along the mean of its two normals and three
color ratios. One recursive least-squares estimator takes 13 geometric parameters for each rig, and another the gains.

- **The first version made clean cameras worse, by 1.9 mm,** and four sparse rigs by 5 mm. A patch's mean lies below a convex surface,
  and more so in an oblique view, which looks like a depth bias that all rigs share. Regressing the height on the squared pixel radius
  gives the surface at the patch's center: 0.8-1.2 mm on clean cameras, and 0.75 mm instead of 2.2 mm left of a 5.6 mm bias.
- **Misalignment** was the share of a rig's 16 mm cells that another rig confirms. Sparse rigs confirm few, and a floor confirms nearly all.
  It is now the median distance of the matched patches above the floor, with free space counted as 10 cm. Four rigs with 20,000 points
  raise no alarm in 120 s, and a 5 cm shift is found with a floor in view.

## Where the correction lives

| Option | Verdict |
|---|---|
| In etcd, applied by each encoder | Not built. Each encoder would pay for it, and slow updates would need consensus during the show |
| On the rig, which applies it | Chosen. All encoders get the same images by construction. Its heartbeat names the correction, and encoders propose newer ones |

An encoder keeps its estimate apart from what the rig has applied, so two encoders do not double each other's steps.

## The floor's outliers

With the floor removed, the error against the true scene was still 10-19 mm: a few voxels floated meters from the performer. Fusion took
a sample as supported if the next one in the list had a similar depth, and after background removal the next one is another outlier
anywhere in the image. Support now needs an adjacent pixel.

## A cost in the load test's score

Scenarios score luma against the rig samples, which include `calibration_error_mm`. A corrected picture is sharper and therefore
farther from those. For `trio` with 600,000 samples and 4 mm of pose error:

| Rung | Bytes, without and with calibration | Luma against the samples | Against the true scene |
|---|---|---|---|
| 5 | 10,705; 10,567 | 31.1; 30.8 | 32.3; 32.6 |
| 7 | 25,159; 23,839 | 32.1; 32.0 | 33.3; 34.3 |
| 9 | 72,965; 66,347 | 33.3; 32.1 | 33.7; 35.6 |

Viewers see the true scene, so the correction stays on.

This is also why `broadband` in `arena.toml` fell from 33.1 to 31.9 dB when calibration arrived. I suspected a drift of the common pose or
gain, but every error against the true scene falls. With the arena's noise (`pipeline_benchmark rate --scenes trio --points 600000
--depth-noise-mm 3 --calibration-error-mm 4 --frames 1`, and `--calibration-frames` 0 or 15), the top rung goes from 2.49 to 2.31 mm and
from 33.6 to 35.4 dB against the scene, but from 3.37 to 3.48 mm and from 33.7 to 32.2 dB against the samples. Ignoring pose errors under
5 mm would restore the score and worsen the picture, so that was not built.

## Sparse images

With 20,000 samples from 12 rigs, correcting clean cameras made the picture worse: 5.25 to 5.52 mm from the true scene, and 37.2 to
34.6 dB against the rigs' samples. A patch of such large pixels spans a limb's curvature. An aligned rig now moves only by more than its
pixel size less 9 mm. With 13 mm, the nearer rigs still moved. Three dancers with 300,000 samples have pixels of 7-8 mm.
