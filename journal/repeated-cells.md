# Repeating the surface at rest

## Problem
Geometry had no delta form, and fusion repeated only 26% of a stage that was 62% set. The aim is 0.6 of the bytes and of the decoding time of the 4 mm rung, for six
swaying performers with 18 m² of set.

## The filter
An earlier study loosened the limits of each block. With 65% of the voxels matching it repeated 59%; without the limit on the RMS color difference it repeated 68%, but faces lost
0.8 dB and dancers 1.5 dB. The distributions of two consecutive, unfiltered frames show why no limit on one block can work:

| Blocks of at least 32 voxels; percentiles 50, 90, 99 | The set | Swaying performers |
|---|---|---|
| Share of matching voxels (percentiles 50, 10, 1) | 0.89, 0.77, 0.44 | 0.78, 0.32, 0.08 |
| RMS color difference, levels | 3.7, 6.9, 9.7 | 3.9, 11.5, 20.1 |
| Voxels without a counterpart in one step | 0, 2, 12 | 0, 6, 35 |
| Signed shift along the normal, voxels | 0.04, 0.12, 0.26 | 0.22, 0.75, 1.01 |

The signed shift cancels over a brick, so the filter now judges the brick first. In one that has been at rest for six frames, a block is repeated unless it clearly differs.
A sliver of a surface in the next brick follows its neighbors. Of the set's 5,270 cells, 10 to 17 change in a frame, so 99.7% of its voxels are repeated.

| Attempt | Result |
|---|---|
| Tolerant from the first frame at rest | Dancers' turning points left ghosts: 2.24 to 2.30 mm against the scene. Hence the six frames |
| A block's noise may grow by 10% a frame | A mouth that keeps moving taught the block a noise of 11 levels, and froze. Now the lowest difference counts |
| The lowest difference, with the plain RMS | 88 cells changed in a frame, mostly for one voxel at a texture's edge. The largest term is now left out twice |

The test of moving lips also found an old bug. Colors were compared through a direct-mapped table, and its collisions were regular, not random: on a plane, whole blocks kept
48 of their 256 terms, and part of the mouth never opened. The comparison is now exact.

`pipeline_benchmark rate`, 15 frames, before and after: a performer at rest loses 0.35 dB of luma against the noisy samples and 0.05 dB against the scene, and a swaying or dancing
one at most 0.02 dB. No geometry error changes by over 0.01 mm. A wall that moves a twentieth of a voxel in each frame lags by under 0.2 voxels.

## The codec
A flag for each cell saves bytes, but hardly any time: every form must decode to the points of the key form, and there a cell's colors depend on the base layer and on its
neighbors. The plan was a *held slice* that overlaps the others, with a mask for its changed cells. It turned out to be unnecessary. Version 3 cuts a band's stage into about
47 slices, mostly through empty space, so most of the set lies in slices of its own. Such a slice only has to stop depending on the base layer's colors. It is then repeated whole, by an empty delta form.

`pipeline_benchmark delta --scenes band --rigs 24 --depth-noise-mm 2 --calibration-error-mm 0 --volume 10 6 3 --frames 12`, 1,481,000 voxels. The machine was busy, so each time is given as a
ratio to the key form's in the same run. Before, a live encoder wrote no delta form for this rung; `--all-deltas` is the encoder of files.

| | Live: KB; time | Files: KB; time |
|---|---|---|
| Before | 362; 1 | 249; 1.44 |
| The filter, repeated cells and repeated slices | 153; 1.04 | 109; 1.03 |
| And exact tracks repeat although the slice's surroundings change; parents without motion are copied, not filtered | **152; 0.73** | **108; 0.72** |
| Against before | 0.42; **0.73** | 0.43; 0.50 |

One run of the same command with `aa46e196` on an idle machine of 32 cores gave 152 KB and 29.7 ms for the live delta form, and 367 KB and 45.5 ms for the key form: 0.42 of the bytes and **0.65** of the time.
The time still missed the aim. Geometry is 59 KB of the delta form.

The live encoder's CPU time also fell, from about 246 to 158 ms a frame, since it reuses the units of unchanged slices.

**What limits the time.** The performers are 40% of the cells and cost what they did. Of the set's slices, over a third have a few changed cells, from outliers or a performer's shadow, and then decode
their colors in full. With all of them repeated, the ratio would be about 0.55.

## Block tracks
A trace of one delta frame on a busy machine, 56 ms: the trunk took 1.2, the performers' slices 37, the 15 repeated slices 5, and seven slices of the set with a few changed cells 13. One changed cell changes the means above it, and so every color of its slice.

A *block track* codes each node of one level as its own tree, so a delta form repeats the unchanged blocks. Besides, a repeated track now takes its reference's buffers instead of copying them, and a slice no longer tests every cell of the frame.
The machine's speed varied by a factor of two, so these times are relative to slices of the same frame that the change does not affect:

| Block's edge, leaves | Delta form, against the moving slices | Of that: repeated; other slices at rest | Key form, against the heads | Key form, KB |
|---|---|---|---|---|
| Before | 1.74 | 0.15; 0.40 | 21.7 | 367.1 |
| 32 | 1.53 | 0.12; 0.19 | 23.2 | 391.6 |
| 64 | 1.52 | 0.12; 0.20 | 23.2 | 376.5 |
| **128** | 1.55 | 0.11; 0.25 | 22.4 | 370.1 |

The smallest blocks gain little more, and cost the key form. Tracks of under 16,000 leaves stay one tree.

On the idle machine, three runs in ms. The first row is `93f7fba0` with this measurement added; it writes no delta form, so both of its columns decode key forms. All three programs slowed in the delta form of the third run.

| | Delta form | Key form | KB: delta, key |
|---|---|---|---|
| Version 2 | 41.6, 43.7, 67.6 | 42.3, 42.0, 42.7 | 362, 362 |
| Version 3, before | 30.1, 30.5, 59.7 | 45.1, 45.6, 45.1 | 152, 367 |
| With block tracks (`e239e222`) | 25.2, 26.1, 35.2 | 45.8, 46.4, 46.1 | 152, 370 |

That is 0.42 of the bytes, and **0.61, 0.60** and 0.52 of version 2's time: at the aim, without a margin. The 0.65 above was against version 3's own key form, which is 7% slower than version 2's on this scene, and now 9%; by that measure the time is 0.55 and 0.56.
The performers' slices and heads are now three quarters of the time, so 0.4 needs faster kernels. About 2% is left in the references of tracks that no delta form follows, and as much in the surroundings of geometry deltas.

**Memory.** A block's tree added 3 MiB to the peak of six threads, in a test with 1.5 million voxels at rest and 546,000 decoded points: 78 to 81. `SliceWriter` now releases its buffers at half the size, which gives 41, 57 and 76 MiB
for one, three and six threads, against 40, 59 and 78 before.

**Not built:** the previous frame as [context for changed cells](unbuilt-decoder-designs.md#the-previous-frame-as-context-for-geometry).
A change of light also still replaces a block's geometry, although only its colors change.

## Two still recordings
Alone they took 4.6 and 6.1 Mbit/s, which was their geometry, sent anew in every frame. Together their tracks had more than the 650,000 points for which a live encoder computes delta forms, so the top
track went in key form. That limit now applies only to surface in motion.
