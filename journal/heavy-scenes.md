# Heavy scenes on shared cores

## Problem
`tests/promises/scenarios/hard_content.toml` gave 0.73 to 0.76 good seconds on real processes, with the whole cluster on
eight cores. Nearly all bad seconds lay in three segments, or in the two seconds after one:

| Segment | CPU time of a frame on one core, ms | What viewers saw |
|---|---|---|
| 5 to 11 s: five dancers, 600,000 samples | 57 | Alternating detail, 28 fps |
| 15 to 21 s: two skirts, 40% confetti | 69 | Six layers: a deficit of 4.5 dB |
| 27 to 32 s: eight dancers, 990,000 samples | 90 | Down to the base layer, until 1.5 s after the segment |

Empty frames, the blackout, the boundary and the rig faults cost nothing. Offline, every segment has base quality.

## Causes
A trace of each frame's level and times on both encoders showed:

| Cause | Change |
|---|---|
| A base-only frame ended the worker threads, also for the full frame before it | The pool's threads exit only when idle |
| A full frame's base came over 40 ms after the standby's, so relays swapped the encoders. The new primary started cold and was swapped back: every 200 to 300 ms, with both at full cost | An overdue frame is filled in from the standby, but an encoder whose audio still arrives keeps the subscription until the 500 ms comparison |
| One delay limit of 50 ms for all levels, although 10 layers at a steady 75 ms hold 30 fps | A limit for each level |
| A probe ran only every other frame, so it passed, and two further steps followed before the overload showed | A probe pauses only while a frame is delayed |
| The 2 s backoff outlasted the heavy scene | A smaller scene ends it |
| With 5 mm of noise, each particle became several voxels | See [base-layer-capacity.md](base-layer-capacity.md) |
| The timely base layers behind each slow frame cancelled its delay, so the level stayed | An unfinished frame counts for 300 ms after any delay |
| At 60 fps the limit was 25 ms, so scheduling jitter made the rigs subsample | At least 50 ms from level 3 on |

## Results
One run each, on eight cores of a family 26 EPYC whose other cores ran other tests:

| Version | Good seconds |
|---|---|
| Before | 0.726 |
| With the lease and the other changes of [encoder-overload.md](encoder-overload.md) | 0.807 |
| And the first change above | 0.751 |
| And the next five | 0.909 |

I expected the worker threads to be the main cause. The middle rows show that runs vary by more than that change gains.
The next five were not measured apart, and the last two only by their unit tests.

That gain did not carry over to slower cores. Three alternating pairs on eight cores of a family 25 EPYC, with all changes:

| | Good seconds | Lowest base-layer rate, fps |
|---|---|---|
| Before | 0.752, 0.704, 0.700 | 17, 21.5, 21.5 |
| After | 0.696 (an invalid run), 0.737, 0.739 | 18, 26, 25 |

A run on a busy family 26 machine gave 0.701. The controller cannot make up for missing CPU time.

## What remains
The remaining bad seconds are CPU time. On eight threads, eight dancers take 127 ms of CPU time a frame against 90 on
one, which is half the machine. Confetti costs most for each sample:

| Step, 40% confetti in 8 x 6 x 4 m | ms a frame | Three dancers | Why |
|---|---|---|---|
| Numbering and summing cells | 16.0 | 5.4 | Thousands of bricks with a few samples each |
| Binning | 7.7 | 1.2 | A hash lookup for each isolated sample |
| Listing bricks, on one thread | 3.9 | Under 0.3 | Two lookups for each bin |
| Coding isolated voxels, as the last task | 3.4 | 0 | Six passes over the list |

None of these has been optimized. A standby also returns to level 0 while it encodes only base layers, so each promotion
on a heavy scene starts with a few slow frames.
