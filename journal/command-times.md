# Command times

**Problem.** The commands had only been timed on a 5 s recording. `benchmarks/commands/time_commands.py` runs each on a
small input and on one with ten times the points, relays, frames and duration. Its first run showed four commands that used one
core: at that rate `replay verify` would need 42 minutes for a 3-hour show.

| Large input, 16 cores, one run each | Before, ms | After, ms | Change |
|---|---|---|---|
| `replay verify` | 14,043 | 1,724 | 16 segments are decoded at once |
| `replay export` to PLY | 8,627 | 539 | Each key frame and its deltas are one task, which writes a frame while it decodes the next |
| `decode` | 7,856 | 344 | The same class |
| `encode` | 6,094 | 751 | One encoder for each key frame interval; the pass that estimates the voxel size reads in parallel |
| `encode`, one file | 146 | 47 | The voxel size estimate sorts with Highway |

The codec changed between the two runs as well, so the ratios are not those of these changes alone: 23x on 16 cores cannot be.
Later figures are in [release-figures](release-figures.md#command-line).

**Options not built.** Decoding one frame's slices on several threads would also speed up a seek, but the decoder is shared with
WebAssembly and has no threads. A task for every write would need an unbounded queue of decoded frames.

**Memory.** Chains are bounded by their total point count, and encoders by the size of their input files, so that 16 cores do
not hold 16 frames of 16 million points each. A chain longer than a batch keeps its decoder for the next batch.

**Left alone.** Start-up takes 15 ms, of which a quarter is a static initializer in Debian's Highway and a quarter the dynamic
linker. The profiles of `encode` and `decode` are now those of the codec; no function outside it takes over 4%.

## A timing that was a leak

With the first control node silent, `stage hold` waited through three timeouts, 5.5 s in all, before it wrote the new state, and
the stage stayed on air meanwhile. The command now asks all control nodes at once. The first version also took the cluster time
from whichever node answered first. A review found that a control node has no cluster time, and that `stage live` could then have
exposed frames from before the command. Only answers with a time count now.

## Commands added after 6c8a6fd

Two were far from what their users need. The others take at most 1.6 s, apart from `stage calibrate`, whose 3.6 s did not grow with the input.

- **`voxcast_rig_publish_raw_images()`** took 61 ms for 920,000 valid pixels, so a driver could not reach 30 fps. It built an intermediate image, projected one
  sample at a time, and divided four times to find each sample's occlusion cell. One pass over blocks, with a table and reused memory, lowered the rectifier's CPU time from
  34 to 17 ms. Separate arrays for columns and rows let the compiler use four lanes instead of two: 14 ms. The output is bit-identical, and the whole call takes 22 ms.
- **`encode --bitrate`** took 9.5 s for one second of frames. See [file-bitrate](file-bitrate.md).

Not timed: `stage calibrate --empty`, `simulate-gate`, and the two new accessors of the viewer API.
