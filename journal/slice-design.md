# Detail by view: where to cut, and how to choose

## Problem
One level is chosen for the whole stage. With a band, the face one meter away is as blurred as the back row. This entry measures the
alternatives offline. [slice-format](slice-format.md) is the resulting specification.

## Method
`slice_benchmark` runs the production fusion, coders and upsampler on any boxes; `benchmarks/slices/run_studies.sh` has the arguments. Each choice is
really decoded, and scored with the view error of [docs/scenarios.md](../docs/scenarios.md): the mean of six poses, on one frame of one seed.

| Viewer | Distance, m | Link, Mbit/s | Decoder: slowdown, threads | Points |
|---|---|---|---|---|
| Front | 1.25 | 60 | 2.5, 3 | 500,000 |
| Narrow; slow | 1.25 | 12; 5 | 3.5, 2 | 300,000 |
| Floor | 3.25 | 25 | 5.5, 2 | 300,000 |
| Balcony | 8 | 40 | 3, 2 | 500,000 |

Payloads get 75% of the link. Decode times come from `get_decode_cost`. There is no loss, no change of rung, no fast form in the new designs, and
the selector knows the true point counts. "One level" is a model of today's relay and client, on production frames. Times are from a shared machine.

## Where to cut
Cells are view error in pixels; view luma in dB; the face's loss against the best rung in dB.

| 16 dancers, 1.5 million voxels | Slices | Front | Narrow | Slow | Floor | Balcony |
|---|---|---|---|---|---|---|
| One level, one thread | 15 | 5.57; 31.3; 4.7 | 7.36; 29.2; 6.0 | 7.57; 24.3; 10.5 | 6.13; 30.6; 6.0 | 1.21; 31.5; 5.3 |
| With threads | 15 | 4.46; 33.3; 3.7 | 7.29; 29.4; 6.0 | 7.57; 24.3; 10.5 | 6.07; 30.9; 6.0 | 1.00; 33.2; 4.6 |
| A choice for each of today's slices | 15 | 2.90; 33.1; 1.5 | 4.52; 27.8; 3.4 | 7.36; 24.3; 10.5 | 3.33; 29.2; 8.2 | 0.74; 32.8; 2.9 |
| Sliced from layer 2 | 15 | 2.94; 34.3; 1.5 | 4.34; 30.4; 3.3 | 4.67; 26.8; 6.1 | 3.42; 31.4; 6.6 | 0.74; 35.0; 2.8 |
| More, equal boxes | 32 | 2.57; 34.8; 0.0 | 4.04; 30.3; 2.3 | 4.42; 27.0; 3.7 | 3.03; 31.3; 6.1 | 0.74; 35.1; 2.9 |
| Cuts in gaps | 32 | 2.55; 34.9; 0.0 | 3.48; 30.2; 2.5 | 3.89; 27.3; 3.7 | 2.74; 31.1; 7.0 | 0.73; 35.2; 2.9 |
| **Heads apart, weight 4 (chosen)** | 48 | 2.57; 35.0; 0.0 | 3.57; 30.5; 0.6 | 3.94; 27.0; 2.8 | 2.79; 31.0; 3.4 | 0.75; 35.0; 2.5 |
| That, as about 8 tiles over a base layer | 48 | 2.58; 35.1; 0.0 | 3.56; 30.5; 1.0 | 4.05; 27.0; 2.8 | 3.06; 30.8; 3.6 | 0.77; 34.8; 2.5 |

| Six performers and a set, 1.1 million | Slices | Front | Narrow | Slow | Floor | Balcony |
|---|---|---|---|---|---|---|
| One level, one thread | 15 | 2.65; 32.9; 1.8 | 4.86; 28.2; 5.0 | 5.80; 22.1; 9.6 | 3.02; 27.5; 5.0 | 1.00; 28.8; 4.1 |
| A choice for each of today's slices | 15 | 1.75; 34.3; 0.0 | 2.38; 29.3; 1.4 | 2.64; 27.4; 2.5 | 1.83; 27.5; 3.7 | 0.61; 32.8; 2.5 |
| Cuts in gaps, from layer 2 | 23 | 1.69; 34.7; 0.0 | 2.07; 32.0; 0.8 | 2.24; 30.7; 1.1 | 1.81; 30.4; 2.5 | 0.60; 32.9; 1.9 |
| **Chosen** | 28 | 1.69; 34.7; 0.0 | 2.06; 32.2; 0.0 | 2.28; 30.5; 0.8 | 1.85; 30.3; -0.2 | 0.60; 33.2; -0.2 |

The dancers' front row has 0.46 of today's error (aim: 0.6), but not the 2.0 pixels of `band.toml`'s target: 500,000 points do not suffice.
A solo act's face loses nothing at 12 Mbit/s, and neither does the band's (aim: 1.5 dB). In the pictures at 5 Mbit/s, today's face has no eyes, and
the new one has eyes and teeth.

- **A solo act** is unchanged, except at 5 Mbit/s: 1.89 against 1.84 pixels, and 0.2 dB less luma.
- **Real captures** (8 mm; errors against their own voxels). `tum_sitting`: narrow 6.02 to 1.50 pixels and 32.8 to 38.4 dB, slow 12.0 to 7.6 and 26.8
  to 28.0. `five_people`: slow 1.77 to 1.23 and 34.5 to 36.1. Both are lossless for the other viewers. As 8 tiles, both are worse at 5 Mbit/s, `five_people` even than
  today (2.18), since they pay for the cells twice. So a stage gets tiles only when one encoder is too slow.
- **Slice size.** Half the area (81 slices) gains 3 to 6% on the dancers, and twice the area (32) loses 6 to 15%. Chosen: 1.6 m² of cell faces, two
  thirds of a performer. A limit of 2 m on a slice's extent changed nothing, and was removed.
- **Head weight.** 1, 4 and 16 give the dancers' narrow viewer a face loss of 2.3, 0.6 and 0.0 dB, at 3.49, 3.57 and 3.67 pixels.
- **The 12-layer ladder** gains at most 0.3 dB of view luma over the 9-layer one. It is not worth its encoding time.

## From which layer
| Shared geometry | Bytes against one slice: 32; 16; 8 mm rung | Error within 16 mm of a cut | Dancers: slow; floor |
|---|---|---|---|
| 16 mm, as today | -; 1.01; 1.00 | -; 1.00; 1.08 | Does not fit; 2.74, 29.5 dB |
| **32 mm (chosen)** | 1.03; 1.02; 1.01 | 1.01; 0.94; 1.13 | 3.94, 27.0 dB; 2.79, 31.0 dB |
| 64 mm: only the base layer | 1.05; 1.02; 1.01 | 1.68; 1.24; 1.30 | 4.17, 28.9 dB; 2.88, 32.3 dB |

The first two columns are the band's; `five_people` agrees on the seams, and its 17 slices take 3 to 14% more bytes. With 64 mm, the pictures show cracks along the cuts, since a slice must predict
its surroundings from cells. (`Region` gives it one ring of cells; more rings were not tried.) With 32 mm there are none, also between neighbors at the 32 and the
4 mm rung, whose seam has 0.74 of the coarser one's error. What remains visible is a change of sharpness, and a faint step in color at the 32 mm rung.

## Heads
`HeadFinder` scores each topmost 32 mm node: the nodes in a head's cylinder, less those in a ring around it and above it. The first threshold also
found shoulders and raised arms (precision 0.42), which made 116 slices of 16 dancers. On eight generated scenes, heads scored 158 to 190 and all else at most 131. With a threshold
of 140, three runs of 60 frames (two with other seeds) found every head and nothing else, in 1.2 to 1.8 ms a frame.

**It is tuned on generated heads only.** It finds none in `five_people`, where one camera sees half of each head. Hats, long hair and a hand at the
face are untested. A miss costs little: that is the row "cuts in gaps".

## Identity
A cut costs more if it divides the cells of a previous box, and each box takes the id of the previous box that it overlaps most. No tree is matched
to another.

| New ids a second; KB of the 8 mm rung in delta form | Band, dancing | 16 dancers | 12 walkers |
|---|---|---|---|
| Today's 15 slices | 0; 101.0 | 0; 142.9 | 0; 140.1 |
| Planned anew in each frame | 7.1; 105.9 | 22.9; 146.6 | 67.6; 141.4 |
| **With that cost** | 0; 100.5 | 2.5; 144.5 | 1.0; 134.6 |

Planning takes 1.5 to 2.6 ms. Two flaws showed only in tests and on 2 mm scenes: a cut at the edge of a gap is crossed in the next frame, so it now prefers the middle;
and slivers were cheaper than any cut through a large body (14 tiles instead of 3).

## Published errors
Measuring a slice's error means decoding and upsampling every rung. `predict_slice_error` needs only the levels, the quantizer step and the luma variance
within nodes of each level. Its constants were estimated before the first run, and not fitted. On the largest slice of the generated scenes, distances are within 25%, and luma
within 2.3 dB below the top rung. On `tum_sitting`, it overrates the finest predicted tracks of the 12-layer ladder by up to 5 dB.

| Loss above the Lagrangian bound of the best choice, dB; range over the viewers | Band | Dancers |
|---|---|---|
| Exact errors and weights, branch and bound | 0.01-0.08 | 0.01-0.07 |
| `SliceSelector` with measured errors | 0.10-0.42 | 0.17-0.67 |
| **With the model** | 0.17-0.43 | 0.19-0.76 |
| With one set of variances for the whole frame | 0.14-0.39 | 0.15-0.74 |

The worst single pose is 1.3 dB. I expected each slice's texture to matter; with the scorer's weight on luma it does not. The variances cost 6 ns a voxel from
a sorted list, and can come from one frame in many. The format still has errors by slice, since that costs only backbone bytes. On `tum_sitting` the
narrow viewer loses 4.4 dB, against 1.9 with measured errors: there the top rung's true error is 0, which the model does not know.

## The selector
Each resource has a price, and each slice takes its option with the least loss plus price. The prices persist, so a search is a few passes. The first version
multiplied a price by the square of its use. With many equal slices it oscillated, never found a choice that fit, and showed the base layer (15 dB of regret). Steps now halve
when the error changes sign, and after ten passes prices only rise.

The scorer weighs luma by 0.01. With that weight, the dancers' floor viewer loses 0.6 dB of luma against today. 0.04 gains 1.0 dB for 3% of view error.

| 60 frames, budgets varying by 3% | No hysteresis | **Default** | Strong |
|---|---|---|---|
| Whole views changed a minute, dancers: front; floor; slow | 37; 76; 293 | 6; 11; 76 | 2.5; 4; 35 |
| The same, band | 8; 47; 213 | 0.8; 4; 32 | 0.7; 2; 7 |
| Changes of the modeled error by over 3 dB, a minute: worst of nine cases | 15 | 14 | 14 |
| Loss against no hysteresis, dB | | 0.1-0.4 | 0.1-1.1 |
| Mean time for 29 slices; for 48, µs | 5-11; 10-17 | 2.5-3.1; 6-14 | 3-4; 4-12 |

A change counts by the slice's share of the view. The slow viewer still changes too often, as its costs are those of single frames; a relay should smooth them.
After a head turn, the first frame is within 0.5 dB of a viewer that never turned. A search takes 13 to 33 µs at p99, so the aim of a few microseconds
is met for a band and missed for 16 dancers. Its inner loop has four lanes, and could have sixteen.
