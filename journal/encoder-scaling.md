# The encoder with bitstream version 2

## Roofline

Thread CPU time of each parallel step, in ms, run serially on a busy machine:

| | Binning | Fusion | Tree | Slices | Longest slice | Serial parts |
|---|---|---|---|---|---|---|
| `trio` | 3 | 15 | 5 | 57 | 9 | 0.9 |
| `crowd` | 9 | 43 | 14 | 153 | 12 | 2.1 |

The serial parts are about 1% of the work. `crowd` needs 6.6 cores at 30 frames a second, so one machine holds a stage, and splitting it
across nodes is not needed. The cost of the codec itself is the limit: about three times that of version 1.

## A whole cluster on eight virtual cores

`voxcast loadtest arena.toml --scale cores_8`, real processes, seeds 20270201 and 20270202, one run each, beside other load tests.
The baseline had 87% and 92% good seconds on that machine, and archived 80% of its frames with every layer.

| Change, each on top of the previous | Good seconds | Frames archived complete |
|---|---|---|
| None (one run on another machine) | 35% | 8% |
| No trial of the standby while the primary keeps over half of its layers; key forms tolerate a delay of 2 frames | 51%, 42% | 30%, 20% |
| A primary may lag the standby by 100 ms; subscribers that are split return to the preferred encoder; fusion ends only after 8 layers have failed | 63%, 56% | 32%, 27% |
| A trial needs a primary with under 3 layers, or a standby that already sends more | 62%, 82% | 39%, 30% |

The first guess, that the effort controller was too nervous, was wrong. Logs of each frame showed that *both* encoders fused and encoded
most of the time. The primary's base layer, which waits for fusion and for the previous frame, came over 40 ms after the standby's. That
counted as a failure, so subscribers changed sides about every two seconds, each at its own time.

Those two good runs were luck: on a busier host, the same code had 30-34%, since it fell to the unfused level. A fused level of 6 layers now
comes before that one, which has 4. All three at the same time, on seeds 20270201 to 20270203:

| | Good seconds | Broadband error, mm | Weak headset error, mm |
|---|---|---|---|
| Baseline | 91%, 90%, 95% | 3.6, 3.6, 3.6 | 7.1, 7.4, 6.7 |
| Without the level | 48%, 44%, 57% | 8.6, 8.6, 4.4 | 8.6, 8.6, 4.7 |
| With it | 72%, 66%, 84% | 4.3, 4.5, 4.3 | 8.1, 8.2, 7.9 |

The price: with only two encoders, a primary that is starved down to four unfused layers is no longer left for an idle standby.

What remains is CPU. Three performers do not fit with their top rung, so most of their frames have 5 or 7 of 9 layers. Next to try: encode
only the rungs that viewers use (`rung_mask`), and lower the priority of the encoder's threads.
