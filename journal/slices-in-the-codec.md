# Bitstream version 3 in the product

[slice-design](slice-design.md) and [tile-design](tile-design.md) chose the design on prototypes, which commit `56fe1517` has in `benchmarks/slices`. This entry has what changed when
they moved into the codec. [docs/bitstream.md](../docs/bitstream.md) is the format. The scenes are generated and fused, with 8 to 12 consecutive frames through the live encoder's settings: a
swaying solo act and a dancing one (105,000 and 102,000 voxels), six performers with a set (1.14 million), and 16 dancers (1.56 million).

## Where it differs from the specification
| [slice-format](slice-format.md) | Product | Why |
|---|---|---|
| An unused slice id has no payload | It has only its checksum | "Every slice has a key form" stays true in the relay, the archive and the harness. A new slice takes the lowest free id, and at most three stay unused |
| The table of errors is not archived | It is: 200 bytes for a solo act, 1,500 for the band | A rebroadcast would lose its heads and priority boxes. Old recordings get estimates from the layers' sizes and step codes |
| The table has the bounds | The backbone's header repeats a slice's bounds with one byte | The harness and the files already had them in each layer |
| A tile id in each unit | `FrameUnits::tiles` | A tile has its own stream id and reference time, so it is a `FrameUnits` itself |
| A tile's record follows its frame's | One record has both | A truncated file cannot yield a frame that silently lacks tiles |
| Tiles on different grids are an error | Boxes are converted, as for the base layer | One rule, and a change of voxel size during a show costs no frame |
| The base layer is upsampled in blocks | It is upsampled whole if any of it shows, and then cropped | It also works when the base layer ends above the cells. Not measured |

## Bytes
KB of a rung in key and delta form, without the [geometry deltas](repeated-cells.md) that came later.

| | Slices | Lowest track | 8 mm geometry | Top |
|---|---|---|---|---|
| Solo, version 2 | 3 | 1.62, 0.84 | 15.24, 6.09 | 26.76, 14.28 |
| The prototype's rule for the slice count | 5 | 1.63, 0.91 | 15.28, 6.20 | 26.95, 14.51 |
| **A head counts toward the slices** | 3 | 1.63, 0.87 | 15.20, 6.12 | 26.75, 14.32 |
| Dancing solo, version 2 | 3 | 1.10, 0.86 | 13.96, 9.13 | 24.82, 17.64 |
| Version 3 | 3 | 1.10, 0.92 | 13.89, 9.01 | 24.77, 17.41 |
| Band, version 2 | 15 | 18.3, 18.3 | 156, 156 | 283, 283 |
| Version 3 | 31 | 19.9, 6.8 | 157, 154 | 285, 280 |
| Dancers, version 2 | 15 | 31.9, 31.9 | 242, 242 | 426, 426 |
| Version 3 | 48 | 34.9, 21.8 | 246, 237 | 432, 420 |

A unit of geometry costs about 30 bytes before its first node, mostly the final states of eight range coders, and a track about 15. Truncating the stream's last words would save about 7
(calculated), and was not built. The large frames' lowest track now has a delta form, since most slices of a view are on it. Counting it toward `max_delta_point_count` cost the dancers the delta form of the
next track (108 KB instead of 77), so it does not count. Heads have delta forms on every track.

The planner's limit is a largest size, so it first made 45 slices of the band, and two of a file's 105,000 voxels, which cost that file 1.2%. A cut now also pays for each box beyond the fewest possible, and the count is rounded as in version 2. The band then has 38.

## Seams
With a trunk of 32 mm, one ring of cells is two nodes, and a slice needs three. The prototype had that flaw. With two rings, the two levels predicted below the trunk equal those of an unsliced frame.
Below 16 mm geometry, a slice predicts its surroundings instead of knowing them. On a test sheet with slices of 3,000 voxels, that moves 7% of the predicted voxels and leaves 3% more pinholes; version 2 was exact there.
Pictures of a solo act with slices alternately on the trunk and on the top rung, and of `five_people`, show no crack. They show the change of sharpness, and a faint step in color between slices on the trunk.

## Heads
The prototype found none in `five_people` for two reasons. It kept only the lowest 4 m of the *grid*, and those people stand at 3 to 4.8 m of theirs. And its score was a count of nodes, of which one camera sees half:

| 3%, 50% and 97% quantiles of true heads | Nodes | Width: major variance | Chest over head, nodes | Chest's variance |
|---|---|---|---|---|
| Generated, 24 rigs | 164, 175, 190 | 4.3, 4.8, 5.3 | 2.0, 2.1, 2.3 | 17, 18, 20 |
| Generated, one rig | 55, 76, 92 | 2.5, 4.0, 5.1 | 1.3, 2.1, 2.7 | 6, 17, 20 |
| `five_people` | 86, 100, 117 | 3.5, 3.9, 6.1 | 1.7, 2.0, 2.4 | 12, 18, 23 |
| `tum_sitting` | 81, 103, 111 | 4.2, 4.6, 5.3 | 1.5, 2.0, 2.5 | 13, 15, 16 |

Widths and ratios hardly depend on the coverage, so the finder now uses only those. The real heads are model-labelled from a picture, and each cloud was tried at four rotations. The limits were chosen on the first three rows below.

| Single frames | Heads found | False |
|---|---|---|
| Four motions, 24 rigs | 192 of 192 | 0 |
| `five_people` | 20 of 20 | 1, on a pole |
| `tum_sitting`: seated, in front of a wall | 16 of 16 | 0 |
| Other seeds: 16 dancers; 8 with a set; 3 with skirts | 152 of 152 | 0 |
| Walkers, one rig | 29 of 48 | 0 |
| `cross_boundary`, three rigs; the count includes performers outside the volume | 9 of 32 | 0 |

There is no real capture besides the two that the limits were chosen on. Hats, long hair over the shoulders and a microphone at the mouth are untested. A head that was found continues under wider limits.

## Planning off the critical path
Heads take 1 to 5 ms and cuts 1 to 2. Each frame therefore uses the plan made from its predecessor, in a task beside the slices. It plans at once only if a slice has doubled, as at a scene cut.

## Latency of the layers
Version 3 gave a solo act two large slices instead of three and a task for the unsliced tracks. Its fine layers then took 43 ms on eight cores of a busy machine, as long as on one.
With few slices, a first pass now estimates each slice's motion, and then each geometry unit and each level of tracks is a task: 15 ms in the same test. The output is identical. Voxels are sorted in up to 16 tasks instead of 8.

`pipeline_benchmark speed --seed 7 --frames 40 --threads 16` on an idle machine, `172b370d` against `896798b9`, which also has the geometry deltas. Cells are the median of three runs in ms, and include fusion.

| | Base layer, p50 | Last layer, p50 | Last layer, p99 | CPU |
|---|---|---|---|---|
| `dance` | 4.9 to 4.9 | 19.6 to 15.8 | 31.7 to 24.1 | 58 to 66 |
| `trio` | 8.6 to 8.4 | 17.7 to **19.7** | 26.2 to 25.4 | 75 to 79 |
| `choir` | 14.4 to 13.5 | 30.5 to 26.3 | 44.4 to 36.6 | 268 to 271 |

The limit is the CPU time over 16 cores: 4, 5 and 17 ms. The small scenes are far from it, and the trio got slower. I suspect the second pass's wake-ups, and tasks that find their slice and its references in another core's cache; neither was traced.
That run divided frames of up to 12 slices. On 12 shared cores, the trio's fine layers took 15.3, 23.7 and 16.5 ms divided, and 14.0, 14.2 and 17.4 whole; the solo act's 15.3 to 16.6 against 26.7 to 30.9.
The limit is therefore 6 slices. The trio was not measured again on the idle machine.

## Points that the budget left unused
Each slice without a unit reserved the points of the whole trunk, so a viewer with a budget of 700,000 displayed 449,000. The decoder now counts the trunk's nodes in each slice. Version 2 keeps the old reservation unless the caller gives depths, so that its files decode as before.

## Memory
The peak heap of one decoder in MiB, without its output. It decodes 60 passes over the band's frames, each with other random rungs and depths for 500,000 points, and some with the base layer alone.

| Threads | 1 | 3 | 6 |
|---|---|---|---|
| References released together above 20 bytes a point; random depths beyond the budget, on a busy machine | 59 | 95 | 109 |
| References released one by one; surroundings selected in chunks | 46 | 75 | 95 |
| That, with depths within the budget, on reserved cores | 46 | 67 | 87 |
| That, with every slice at rest, which keeps a copy of its colors | 59 | 80 | 98 |
| **That, with 1 MiB of idle references instead of 2** | 55 | 76 | 94 |

The limit is 96. A thread that is preempted makes the others store their finished slices, so six threads on a busy machine can exceed it: 105 in the worst run. Limiting the trunk's passes to four threads changed nothing.
