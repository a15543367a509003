# Colors in SIMD tiles with static tANS tables

## Problem

Bitstream 2 decoded its top layer 1.5 to 2.1 times as fast as Draco, where 3 is required, and its live encoder took three times the
CPU of version 1. Colors were over half of both. Their kernels handled one node at a time in 64-bit vectors, and every flag, sign
and magnitude was an adaptive binary decision with an unpredictable branch.

Loot has 75,000 nodes above its 217,000 leaves. Estimated instructions for one node, with one node in each of 32 lanes:

| Neighbors' colors | Transposing | Prediction, contexts, transform | Children | Symbols | Total |
|---:|---:|---:|---:|---:|---:|
| 19 | 9 | 12 | 15 | 45 | 100 |

That suggested 1 ms. We measure about 1.6 ms: the gathers and the table lookups wait for the L2 cache.

## Design

Rejected on paper: one node in one 512-bit vector, which leaves the neighbors and contexts scalar; and one symbol for all values of
a node, which loses the contexts of single values.

Nothing adapts, so all contexts of a tile but one are known before its first symbol. An explicit class for each tile and each node
takes the place of adaptation. Leaf counts are logarithms, so shares and steps come from 16-entry byte shuffles.

## Bytes

The figure is the change of bytes + squared error / lambda, as a share of the adaptive coder's color bytes. It is the mean of seven
tracks of loot, tum, trio and the printed dancer, with and without deltas. Lambda is 42/256 of a squared step for each bit, which is
the slope between two qualities on loot. Training uses no frame of loot.

| Change | Loss |
|---|---:|
| First version | 7.6% |
| 1,024 states instead of 256 (trained with other quantizer settings; reverted) | 8.5% |
| Lower costs of a nonzero node in the quantizer | 5.3% |
| The gradient adds the median of 0 and the two one-sided differences | 3.9% |
| Node sums exact up to 11 instead of 6, 4 classes above that instead of 9, and 7 tile classes instead of 9 | 2.0% |
| Two states, 127 distributions instead of 176, costs tuned again | 1.8% |

I expected finer classes to be better. They are worse: the symbols under an inexact class are coded independently, so most of the
bits that select the class are spent twice. The base layer grew by 1 to 10%.

## Time

Shares are relative to a function that did not change, since absolute times varied by a factor of 2.

| Change | Effect alone |
|---|---|
| Two alternating tANS states | Reading symbols 23% faster |
| The same, with byte-sized state tables and one flush for four symbols | Writing the stream 49% faster |
| Scattering the next tile's children before transforming this one | Analysis 18% faster |
| Resampling in three passes without branches | 15% faster |
| Gathering the next tile's neighbors early | Nothing; reverted |
| Decoder entries of 2 bytes instead of 4 | Reading symbols 8% slower; reverted |

I first deleted the fast form of tracks, expecting tANS to make it unnecessary. The rung for slow decoders then took 2.05 ms instead of 1.83, and
`weak_headset` in the simulated arena fell from 31.9 to 31.6 dB. With an index byte and a value byte for each nonzero value, it takes 1.33 ms and
gives 32.0 dB.

With the changes in [geometry-speed](geometry-speed.md), the live encoder went from 82 to 44 ms on loot and from 66 to 34 on trio, in alternating runs.
The aim was 2.5 times.

## Cost models

`get_decode_cost` is a least-squares fit to every rung and form of the live ladders of loot, trio and two dancers, with a relative
RMS error of 10%. In ns for each point: geometry 12.5, or 7.5 in slices; a track 12, or 19 on predicted nodes; motion 15;
upsampling 14. A byte of a track takes 20 ns. Without the flag for predicted nodes, the fit gave fast geometry a negative cost.

The simulated encoder takes 22 ns for each point of a layer, and 30 more for a delta form. That is within 13% of whole frames.

## Not fixed

**Kinect clouds** decode 2.0 to 2.5 times as fast as Draco, and about 1.5 times in delta form. Draco's time follows points, and ours nodes and
bytes, of which they have twice as many for each point. The key form's profile is flat: occupancy 35%, color tiles 24%, symbols 12%, the tree 8%.

**2 mm stages.** The ladder was not the main cause of their larger lower rungs. Fusion fitted planes in a window of six voxels, which at
2 mm is too narrow for 3 mm of noise, so the surface was thick. Three dancers with 1,000,000 samples, against the noise-free samples:

| | Nodes of 8 mm | Second track | Third track |
|---|---:|---|---|
| 4 mm | 102,000 | 15.0 KB, 2.62 mm, 32.2 dB | 32.6 KB, 2.30 mm, 33.7 dB |
| 2 mm | 139,000 | 21.7 KB, 2.73 mm, 32.0 dB | 56.2 KB, 2.16 mm, 33.5 dB |

With a window of twelve voxels and steps that are 14% coarser, the second track takes 14.9 KB for 32.3 dB. A surface still touches 1.3 times more
4 mm nodes than fusion gives it 4 mm voxels, which costs up to 0.7 dB between rungs. The track on predicted 2 mm voxels gained 0 to 0.35 dB for 19 to 50 KB, so live ladders omit it.

**Scenes at rest.** Their top rung is larger than version 1's, since geometry has no delta form. One would need a second pass of
the occupancy coder, the encoder's largest part, and was not built.
