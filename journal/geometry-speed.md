# The speed of geometry and motion

## Problem
Decoding a top layer was 2.1 times as fast as Draco in key form and 1.3 times in delta form, against floors of 3 and 1.5. Of 17.6 ms
for a delta frame of loot, motion compensation took 5.9 and occupancy 4.2.

Times are from a shared Zen 4 core, where one binary varies by a factor of two between runs. Each comparison therefore alternates the
binaries, or divides by the time of an unchanged function in the same `perf` profile. Loot is frames 50-54 at 9 bits.

## Occupancy
`geometry_benchmark` on frame 52, 77,000 nodes; the median of three runs.

| | Before | After |
|---|---|---|
| Bits a point: loot, trio, milk | 0.579, 0.865, 2.165 | 0.589, 0.881, 2.202 |
| Decode, ms; with 128-bit vectors | 3.0; 4.0 | 1.7; 2.6 |
| Encode, ms | 3.7 | 1.9 |

A node now takes about 220 instructions: 80 for its context and first layer, 50 for eight logits, 35 in the range coder, and the rest
in the sweep and the output. At four a cycle that is 1.2 ms.

| Change | Gain of the kernel | Bytes |
|---|---|---|
| Eight range coders in SIMD lanes, byte products for the logits, and 16 probabilities from one shuffle | 27% | +0.8% |
| A first layer of saturating bytes, retrained with the saturation and 70,000 steps | 20% | +0.9% |
| The rows of one value side by side for all fields | About 7% | |
| The network half a slot ahead of the range coder, instead of directly behind it | 10% | |
| `vpexpandd` instead of a table of shuffles for the next words | 10% | |
| Contexts and first layer in separate loops, to overlap more cache misses | None | |

I expected the range coder to dominate. After the first change, half of the time was ten table rows that mostly came from the L2 cache.

Each lane costs about 3 bytes, so a stream gets one for each 384 nodes. The slices of level 2 grew by 4%, and a base layer by 10 bytes.
Interleaved rANS has the same overhead and needs a division in the encoder. Fewer units or neighbors would be faster, but milk is
within 4% of G-PCC's size.

## Upsampling
The first layer has bytes too, and 15 rows instead of 25: two columns share a row, and 20 of the farthest neighbors are gone. The second
hidden layer of the higher levels has 16 units instead of 32. Training took 40,000 steps.

| Levels predicted, loot | RMS error, voxels | ms | With 128-bit vectors |
|---|---|---|---|
| 1 | 0.370 to 0.374 | 1.9 to 1.1 | 2.6 to 1.6 |
| 2 | 0.610 to 0.615 | 3.0 to 1.7 | 4.4 to 2.7 |

On trio, the errors rose by 0.5 and 2.3%. A lookup table on fewer neighbors would be faster still; a prototype's errors were 5 and 13% higher.

## Motion compensation
Each leaf searched for eight reference leaves. Siblings share a vector, so now each parent searches for eight reference parents, whose
children are stored as 32 bytes, and one separable filter gives all slots. That takes 2.3 ms instead of 5.9. My estimate was 1 ms:
it omitted cache misses, which were 30% of the kernel before it prefetched the reference.

A leaf without a reference leaf in its filter mattered more than the 8-bit samples:

| Its prediction | Bytes of layer 6 in delta form: loot, printed dance |
|---|---|
| The mean of the 24 adjacent leaves (before) | 4,554, 5,178 |
| That of the previous leaf | 5,031, 6,204 |
| The mean of all eight parents' leaves | 4,692, 5,452 |
| **Chosen:** the sums of its three adjacent slots, or else that mean | 4,677, 5,308 |

## Motion estimation
| Gauss-Newton steps, coarse to fine | Samples | Bytes of the top track: loot, printed dance, tum |
|---|---|---|
| 2, 2, 2, 2 (before) | | 18,892, 15,434, 21,130 |
| **1, 1, 1, 1**: half the matching and solving | | 19,233, 15,630, 21,220 |
| 1, 1, 2, 2 | | 18,974, 15,492, 21,166 |
| 2, 2, 2, 2 | About half | 19,488, 16,098, 21,262 |
| 2, 2, 2, 0 | | 19,780, 16,609, 21,236 |

The compiler had turned eight bit masks into branches; vector comparisons took about 20% off the matching.

## Trees and points
None of these changes the output.

| Change | Gain |
|---|---|
| Face neighbors in one array for each direction, from one shuffle for each parent and axis | 50% |
| Child positions from a table of offsets | 40% |
| Points with the widest vectors; the stores now dominate | 30% |
| A cell's voxels ordered by a dense array, and means from running totals | 40% of the source tree after grouping |

Grouping voxels by cell and sorting nodes by plane wait for their scattered stores. A prefetch gave the sort only about 10%.
