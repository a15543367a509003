# Scoring the quality of displayed frames

Every displayed frame needs a geometry error and a luma PSNR against the rig samples, and the same two
figures for the best operating point. Measured literally, that is a nearest-neighbor search between two
clouds of up to 300,000 points for each of 12 prefixes of 1,800 frames a minute: some 10^10 queries.

## Sampling

| Choice | Reason |
|---|---|
| One measured frame for about 2 s of one scene segment | Error depends on the layer and the content, and little on the instant. A cut, and each of a strobe's four phases, is a group of its own |
| 4,096 random queries in each direction, each with an exact search | The capture's queries are the same for all prefixes, so their differences have less noise than each value. Luma still varies by 0.7 dB between subsets, which is too much for codec benchmarks; they ask for more queries |
| A bounding-box hierarchy over a Morton sort | With so few queries, the build time decides, and the build is one vectorized sort. We did not time a kd-tree library against it |

Scoring the concert, checksums included, takes 5 s on 8 cores.

## Scoring the real stream

The simulator scores a frame as the catalog's sample. Doing that in the load test would hide an encoder
that drops rigs or lowers quality, so the load test records the live stream and measures that, on the
same capture as the catalog's sample where it can.

The first version applied one measurement to its whole group. In a run with a rig outage, the measured
frame happened to be wrong, and every viewer got a second below base quality; with another frame, the
fault would have gone unseen. Now a frame whose base layer is unusually large or small is measured
apart, and a group whose result is 1.3 times worse than the catalog's is measured again in 12 runs. A
short fault that changes neither the base layer's size nor the sampled frame is still missed.

## Interpretations

- "Ignoring outliers and particles" drops a pair whose rig sample is one of those, in both directions.
  Otherwise showing confetti would count as error. A pair over 61 mm long still counts.
- Samples outside the stage's volume are left out, since the product must drop them.
- An operating point's rate is its mean over the group's span, in key or delta form, with packet headers.

## The simulator's CPU model

One seed must give one simulation, so decode and encode times are linear functions of point counts, not
measurements. They are fitted by least squares of relative error to every prefix, in both forms, of four
scenes (one performer walking, swaying and dancing, and three dancing), on one Zen 5 core.

| Codec | Decode | Encode, per point of every layer | Model ÷ measured decode, p5 to p95 |
|---|---|---|---|
| Not yet written; a guess | 5 ns a key point, 7 a delta point, 2 an output point | 30 ns | 0.08 to 0.27 in the load test |
| `4b2b7ab` | 54 µs, 22 ns an output point, 16 a delta point | 45 ns | 0.67 to 1.36 |
| Bitstream version 1 | 41 µs, 2.1 µs a unit, 18 ns an output point, 9.4 a delta point | 33 ns | 0.67 to 1.30 |

With the guess, the simulator gave 0.98 good seconds while real processes gave 0.14 to 0.32. In a load
test, whose decoders start each frame with cold caches, coarse prefixes take up to twice the fitted
time. The load test therefore scales the model for each layer by what its decoding viewers measure.

## Audit against the scenario format

| Clause | Finding | Outcome |
|---|---|---|
| Outliers and particles are ignored | A decoded point was ignored at any distance from such a sample. Outliers fill the volume, so a spurious body a meter from the performer scored 0 mm | Ignored only within 61 mm. The 12 prefixes of 24 scenes score as before, to 0.1 mm and 0.1 dB |
| The reference has 4 mm voxels and 38 dB | It inherits the live encoder's defaults, and nothing checked them | A test does: 41.3 dB with the concert's sensors, 38.5 with 12 levels of color noise |
| The best operating point | We take the longest prefix that fits. In those 24 scenes geometry never got worse with a layer; luma fell by up to 1.4 dB near the top | Unchanged |
| A poorer stream must not score better | A displayed frame that the recording lacks is scored as the reference encoder's frame of the same layers | Unchanged: recording every stream would make the standby encode every layer. `checksum_unverified_frame_count` shows the share |
| Medians over sampled ticks; particle recall | Every tick is used. Particles that no rig sees count as missed | Unchanged; neither is more lenient |
