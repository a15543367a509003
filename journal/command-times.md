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

## Every feature through every interface

The script now also covers rewinding, static exports, rendering, reports, cues, the HTTP API and the page, with sizes that nothing had been tuned to.
[The table](../docs/performance/clients.md#commands-and-the-c-api) has the times. Only what reads the whole input grows with it. These stood out:

| Gap | Cause | Outcome |
|---|---|---|
| A recording's second and third second had 6 of 12 layers | The first estimate of the decoder | Fixed; see [rewind](rewind.md#many-positions-in-a-long-show) |
| The page's first frame took 1.8 s, against 0.03 s for `watch` | The benchmark's network had only loopback, so two WebRTC attempts failed first | 0.3 s with any other interface. A machine without a network still waits |
| `stage hold` took 1.1 s on the large input | Not its samples, relays, revocations or cues, each of which gave 0.1 s. For 3 s after a stage is removed, the nodes apply a command within 0.1 s, but confirm it 0.5 s later; probably a relay awaits a child that has moved | Left; the script now waits for that to pass |
| `replay verify` takes 4 s for 70 s | It decodes every frame | Left |
| `replay export` takes 0.3 s for one second, and 0.8 s for 35 s (94 MB), with 0.15 s of CPU time | It mostly waits; not traced further | Left |

Not timed: `stage calibrate --empty` and `--markers`, whose time is the operator's, and the C# binding, which only forwards to the C API.

**Input as people save it.** Each text input of this release was rewritten with other encodings, line ends, white space and spellings: a camera path (27 variants), a list of tickets to revoke (12), a ticket's file (7),
and the HTTP API's bodies for a cue (48) and a revocation (18). None was misread or crashed. The refusals were of invalid TOML, JSON or values, with two exceptions in the list of tickets. A line of only spaces is now skipped.
An id with a trailing space is still refused, with its entry's number, since an id may contain spaces.
