# Three designs that were measured and not built

Each was measured with a prototype. Commit `61f8e96d` has the first two, in `benchmarks/codec`. All times are from a shared machine.

## The previous frame as context for geometry
[repeated-cells](repeated-cells.md) guessed that a moving surface's occupancy is mostly noise. That was wrong: the previous frame does predict it.

`temporal_context_study` moves each cell of the previous frame by the best whole-voxel vector of an exhaustive search. It corrects each logit of the shipped network by a scale and an offset, learned
while coding, for each of 196 contexts from the moved voxels around the child. "Spatial" learns one scale and offset, without the previous frame. Bytes of a frame, from three frames:

| Spatial, temporal | Level 3 | Level 2 | Level 1 | Vectors, at an assumed 4 bits | Saving |
|---|---|---|---|---|---|
| A swaying performer | 608, 279 | 2,092, 1,317 | 5,782, 4,748 | 305 | 22% |
| A dancer | 651, 345 | 2,160, 1,556 | 6,105, 5,304 | 318 | 16% |
| `tum_sitting` | 1,765, 1,497 | 5,468, 4,893 | 11,972, 11,177 | 523 | 6% |

Forms mix freely, so each unit needs its own vectors. That leaves 1.2, 0.8 and 0.3 KB: 9% of the swaying performer's top rung in delta form, and 4% of the dancer's. The search also fits the noise,
which a live encoder's smooth field does not. A network trained on these inputs might gain more.

The cost was not measured. The same search for colors takes 2.3 ms on loot, where all geometry takes 1.7, and the encoder would code each level twice. A band's viewers lack decoding time, and a
live encoder has no time to estimate a band's motion at all. The design is worth another look for solo acts on narrow links.

## Skipping hidden surface before upsampling
Only the trunk is known before the slices decode. `hidden_surface_study` draws its 32 mm nodes into depth buffers of 256 × 256 pixels, and skips a cell that lies a cell's edge behind all of its pixels. It uses one
buffer at the head, or four at 0.15 m from it. The picture is then drawn 5 cm to the side.

| One buffer; four | Voxels in view that are skipped | Test, ms | Wrong pixels if they are omitted | If they stay coarse |
|---|---|---|---|---|
| Six performers, from 1 m | 54%; 37% | 0.7; 3.1 | 3.0%; 0.17% | 6.9%; 1.4% |
| From 3 m | 48%; 40% | 0.2; 1.6 | 1.8%; 0.28% | 8.1%; 4.3% |
| `five_people` | 14%; 9% | 0.5; 2.2 | 0.55%; 0.04% | 1.6%; 0.31% |
| `tum_sitting` | 22%; 10% | 0.6; 2.6 | 0.76%; 0.12% | 1.9%; 0.43% |

Coarse points behind a body stick out of its silhouette. With four buffers, the pictures show a square corner on the nearest singer's head and steps along the legs. With one, they also show a face of blocks. The real captures have one
camera, and so no back.

The six performers' upsampled rungs decode in about 13 ms, so four buffers save at most 5 ms and cost 3. The real gain would be 1.6 times the visible points under a point budget. It requires omitting the cells, which shows holes where the head moves
further than the margin before the next frame, and to any second camera of the application. The job planner and the relay would also have to learn each slice's visible share.

## Decoding each slice on arrival
A viewer decodes a frame just before its playout time, so most frames wait anyway. Only the late frames, which set the playout delay, could gain. A trace of the simulator's viewers recorded the arrival and the cost of each layer of each complete
frame. From it, I computed when an ideal decoder would finish that starts on each layer at once, and upsamples a slice with its track.

| ms | Decoding, p50 | First to last layer, p50 | Gain of a viewer's p98 ready time: median viewer, p90 | If the first layer could start all work |
|---|---|---|---|---|
| `arena.toml`, `cores_8`, 45 viewers | 23 | 20 | 6.2, 8.8 | 18, 22 |
| `band.toml`, `cores_32`, 200 viewers | 18 | 24 | 11.2, 15.0 | 17, 24 |

That is 3 to 5% of a frame's age of 210 ms. Units arrive by layer, so the tracks, which are most of the work, come last. The decoder would keep every slice's tree between its layers, outside the cache, and the planner would spend its
budgets before it knows the frame. Both reduce the gain. The native viewer, the browser's workers, the load test and the simulator would each need a job that can resume, which was too large a change for this release.
Three threads gain more: they halve the decoding time.
