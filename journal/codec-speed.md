# Codec: speed

## Roofline
Draco decodes a point in 119 ns on the benchmark machine, so the targets are 14.9 ns (key) and 24 ns
(delta). A clean surface has about 0.35 octree nodes a point. Memory is not the limit: a point moves
16 bytes of output and about 11 of reference colors. Instructions are:

| Stage | Instructions | Per point |
|---|---|---:|
| Occupancy: contexts, two rANS symbols, adaptation, ordering (counted in the disassembly) | 143 a node | 50 |
| Children and their neighbors (counted) | 87 a node | 30 |
| Color prediction, contexts and reconstruction, 256-bit (estimated) | 60 a node | 21 |
| Coefficients in tiles that have any (estimated) | 10 a value | 10 |
| Vertex output (estimated) | | 10 |

At four instructions a cycle that is 30 cycles a point, or 10 ns at an assumed 3 GHz; the machines expose no
cycle counters. We measure 16 ns on a clean surface. Thinly sampled surfaces have more nodes a point (the
Kinect clouds 0.6), while Draco's time follows points, so the ratio falls to 4x there.

## Decoder
Shares of a profile, or times, for 290,000 clean points on a busy Zen 5 core whose absolute times varied 2x.

| Change | Effect alone |
|---|---|
| Baseline | Coefficients 35%, occupancy 23%, neighbors 13% |
| Four tANS states in registers, one refill for four values, Cb and Cr in one loop | Coefficients at about half their time |
| Neighbors from one byte shuffle per parent and axis | About half their time |
| Occupancy in wavefront order, with adaptation | **Slower**: 38% of the total |
| `-fno-tree-slp-vectorize`: the compiler had packed the rANS states into one vector | 38% to 30% |
| Adapting every 64 nodes; four states instead of two | No measurable gain from either; 1.4% more geometry bytes. Groups of four need both |
| Each step for four nodes before the next step | 3.7 to 3.3 ms; 0.5% more geometry bytes |
| Flags for tiles without coefficients | Coefficients 23% to 9%; up to 3% fewer color bytes |
| Delta distributions for four nodes in one vector, normalized in floating point | About 7.5 to 7.0 ms, near the noise |
| Prefetching the color and vertex output | Nothing for key forms, slower deltas; removed |
| Compressing 16-bit lanes in 128-bit parts, without Highway's store-forwarding stall | Key 2%, delta 4% |
| Highway's `AVX3_DL` target | Within the noise; not enabled |
| WebAssembly's own swizzle and bitmask, which Highway 1.0.3 emulates in scalar loops | 12.6 to 3.3 ms (103,000 points) |

I expected the wavefront alone to remove the wait between nodes. It does, but one node is itself a chain of
about 100 cycles through two vector searches, and the scheduler holds only two or three nodes.

The profile now: occupancy 37%, neighbors 14%, coefficients 12%, output 9%, reconstruction 7%, color
prediction and contexts 9%, copying into slices 5%. The delta form adds 70 to 100%: fetching the moved
reference (eight dependent loads a node), reweighting each distribution, and a forward transform.

Not tried: fewer rANS symbols, by coding a common occupancy byte as one, and a node-major copy of the
reference, which would take one cache line a node instead of eight. The first needs a new version.

## Encoder
| Change | Effect alone |
|---|---|
| tANS table indices by SIMD, states in registers | 26% of the baseline's key encode, 10% of today's |
| Hash by cell and a bitmap rank, instead of a three-pass radix sort of 16-byte records | Same share (27%) of half the time |
| Match cost in Highway; the compiler's version of the plain loop was slow | 20% to 1% of a two-form encode |
| Grouping by cell on several threads | Trio on four threads: 17.5 to 16.9 ms; 1 ms slower on one |

With 1,000,000 voxels, 16 threads gain only 3.3x. The six unsliced layers, with their motion search, run on
one thread, and each of the six sliced layers ended in a barrier; they now share one. Searching the unsliced blocks in parallel
would not change the format, and should come before splitting a stage across nodes, which would repeat that
serial part on each node.

## Version 1 against the baseline
Run alternately on the same frames:

| Baseline → now | Key decode, ms | Delta decode, ms | Key encode, ms | Both forms, ms | Bits per point |
|---|---|---|---|---|---|
| studio | 9.0 → 4.8 | 13.3 → 8.8 | 23.9 → 12.6 | 48.3 → 24.4 | 1.37 → 1.26 |
| trio | 11.5 → 6.4 | 20.6 → 12.5 | 26.8 → 15.6 | 58.9 → 32.7 | 2.35 → 1.63 |
