# Bitstream version 2

Version 1 refined geometry and color together, with the quantizer of the top layer. A viewer at 2 Mbit/s got exact 16 mm cubes
with needlessly precise colors, and deltas saved 2-10% on a real performer.

"loot" is frames 31-60 of 8i's sequence at 9 bits. "arena" is a fused frame of three dancers with 324,000 voxels, scored against
the rigs' samples. Sizes are payload bytes a frame. Times are thread CPU time on a busy machine, so only their ratios count.

## Tracks against a single chain

The single chain is commit `f864fd0`: the same tools, but each track is predicted from the one below it.

| arena | Version 1 | Single chain | Tracks |
|---|---|---|---|
| KB at 31.4, 32.35 and 33.0 dB | 41, 56, 89 | 15.5, 41.4, 86.5 | 13.1, 30.9, 81.6 |
| Decoding those, upsampled, ms | 2.6, 4.3, 7.4 | 16, 22, 28 | 15, 15, 16 |
| Archive, KB | 89 | 86 | 113 |
| Encoder, ms | 16-21 | 57 | 62 |
| arena.toml simulated, `narrow_link` | 8.1 mm, 30.1 dB | 4.6 mm, 31.1 dB | 4.5 mm, 31.5 dB |
| `weak_headset` | 4.5 mm, 31.9 dB | 7.0 mm, 30.0 dB | 4.5 mm, 31.9 dB |
| `broadband` | 3.4 mm, 33.2 dB | 4.2 mm, 32.5 dB | 3.7 mm, 33.1 dB |

The chain's backbone carries 222 KB, of which 97 are fast forms; the tracks' layers add up to about 260. Viewers outnumber relays
100 to 1, so tracks won. Their price: a frame cannot be cut short, and a lost track leaves the base layer's colors.
`broadband` is a little worse than before, because many decoders are too slow for the top rung.

## What each tool gave

| Change | Result |
|---|---|
| Upsampling, two levels short | Geometry error 1.94 to 0.62 voxels on loot |
| Trained initial probabilities | A 1 KB track 40% smaller, a 28 KB one 19% |
| Delta form against intra-only coding, loot 50-57 | The track about 30% smaller; the rung 15-24% |
| Leaves two predicted levels down instead of one | 7.4 to 6.2 KB at 34.3 dB on loot; one level saturates near 33.7 dB |
| A predicted child also stands for the true siblings that it lacks | 16-30% of a track on the Kinect sequence, 1% on loot |
| Trilinear motion on a grid of 32 voxels | A grid of 16 costs 11% more; one of 64 is within 2% |

These gave too little: true voxel counts as the weights of level-1 leaves (0%); finer steps on higher levels (1-3% worse); an
in-loop smoothing filter (2%, for more decoding time); more solver iterations or all nodes as motion samples (0-2%). A third
fewer motion samples saved 3% of the encoder's time and cost 3% of a track. A key form on a finer lattice would shrink
deltas further, but every join and change of rung pays for a key form; it was not built.

Geometry has no delta form, so the top rung of a noisy scene at rest takes 13.2 KB at 43.0 dB, where version 1 took 10.7 at 42.2.
A rung that ends with sliced geometry gained under 0.1 dB for 11 KB, so `select_rung` skips it.

## Slow decoders

A headset that is 9 times slower has 3 ms. Exact level 1 with fine colors takes 6.5 ms, against 2.2 in version 1, mostly in the
two entropy coders. The fast form drops both and takes 1.9 ms, for 111 KB instead of 41. With a cost model that overrated it by
45%, `weak_headset` fell to 30.7 dB.

`get_decode_cost` is fitted to these times of arena, in ms: base 0.17, first track 1.4, second 5.3, third 6.5 (delta 8.3, fast
1.9), top 15.8, and 23 ns for each upsampled point.

## The encoder

Twelve layers with all delta forms took 146 ms on arena. A large live frame therefore has nine layers, of which two have delta
forms: 62 ms, in one task for each slice. That is still three times version 1. Its largest parts are the color entropy coder
(16%), occupancy (15%), motion estimation (12%) and compensation (9%).

That is too much for 8 cores of a family 25 EPYC with the whole cluster on them. In one load test of arena.toml each, version 1
archived 26% of its frames complete and had 62% good seconds (an invalid run: the harness was late), and version 2 had 8% and 35%.
Its encoder used only 2.2 cores, yet the median picture was that of the unfused effort level, which is not upsampled. The
next step is to make the effort controller hold level 2, which omits the lossless geometry and the top track.

On that machine, `trio` decodes 2.4 times as fast as Draco in key form and 1.4 times in delta form. All twelve layers with delta forms
take 183 ms on one thread, 57 on four and 39 on eight (medians of three runs).

## 2 mm stages

The cells move up one level, so the lower rungs have the same resolution as with 4 mm voxels. For one dancer with 600,000 samples,
their geometry error is 4-29% lower, but they take 7-66% more bytes and one has 1 dB less luma: smaller voxels keep more noise.
