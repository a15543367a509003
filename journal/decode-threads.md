# Decoding on several threads

## Problem
A headset gives an application three cores, and the decoder used one. With six performers, decoding time limits the level before the
link does. The points and their order had to stay those of one thread: the load test and the fixtures compare checksums.

Figures are for the trio in key form (303,000 voxels, 8 slices), from `codec_benchmark --decode-threads N --prefixes` on an otherwise
idle virtual machine with 32 EPYC cores.

## The limit
0.45 to 0.65 ms of 9.4 are the unsliced layers, which every slice needs first. Eight slices take three rounds on three threads. That gives
0.5 + 8.9 × 3 / 8 = 3.85 ms, or 2.44 times one thread; with perfect balance, 2.7. Three threads also use 18% more CPU time than one
(`perf`, shared machine), while three independent processes lose 0 to 4%. So the loss is data that moves between caches, not shared cores.

## A slice does not know its offset
Its offset in the output, and its share of the point budget, depend on the slices before it, whose counts are known only after upsampling.

| Option | 3 threads, ms |
|---|---|
| Decode all slices and keep their levels, then write them in a second pass | 5.7 to 6.6 |
| `SliceWriter`: a slice whose predecessors are counted writes from its own cache. Any other leaves its levels, and the thread that completes the predecessors writes it. A slice that is not upsampled is counted in advance | 5.4 to 5.8 |
| With workers that poll for 0.6 ms before they sleep, and a caller that polls for their end | 4.2 to 4.6 |
| With the slices of known offset sorted by cost (chosen) | 4.7 to 5.9, on another instance of that machine |

**The aim of 2.2 times one thread is not met reliably.** The third row is 2.10 to 2.22 times, and 8.0 to 8.3 times Draco. The last is 1.6 to 2.0 times, and 6.4 to 7.9 times
Draco, while its delta form was faster than the third's (6.9 against 7.3 ms). Instances differ by more than sorting can gain, 4% by arithmetic, so its own effect is unknown. One thread takes
9.48 to 9.66 ms, against 9.37 to 9.66 before. Its rung of four layers was as fast as before on one instance, and 10% slower on the other.

Waking the workers before the unsliced layers, to hide their latency, gained nothing: medians of 7.4 and 7.6 ms against 7.2 and 7.6, alternating on a shared machine
where one thread took 14.5 and 16.2.

Not built:
- **Waiting for the predecessor's count.** One preempted thread would stop all, and the executor would have to run tasks concurrently.
- **A fixed share of the budget for each slice.** It changes the output, and wastes the slack that slices now pass on.
- **Tasks smaller than a slice.** Geometry is 42% of a slice and its track 58%, so the best schedule takes 2.84 slice times instead of 3.
  More slices do the same without new code: nine take 2.67.

One thread takes the same path, and always writes from its own cache.

### With bitstream version 3
Slices start at layer 2, so the serial part falls to 0.2 ms with warm caches. The trio has nine slices of 22,000 to 44,000 voxels, whose best schedule is 2.9 times one thread. Alternating runs on the idle machine, in ms:

| | 1 thread | 3 threads | Ratio | Against Draco |
|---|---|---|---|---|
| Version 2 (`172b370d`) | 9.63, 9.59, 9.85 | 4.54, 5.33, 5.69 | 2.12, 1.80, 1.73 | 8.2, 7.0, 6.6 |
| Version 3 (`896798b9`) | 9.50, 9.96, 9.48 | 4.54, 4.78, 4.45 | 2.09, 2.08, 2.13 | 8.2, 8.6, 8.3 |

I expected 2.6. In a loop without pauses, the fastest frames do take 3.8 ms against 10.6. A real frame follows a pause, in the benchmark that of its encoding. A trace on a shared machine then shows 0.5 to 0.6 ms for the trunk on cold caches, and 0.12 ms
until the first worker runs. That explains 3.8 ms. The rest is probably the workers' cold caches; it was not traced on the idle machine.

### Cold caches, and the cores' placement
A trace of each slice on a shared machine showed that a thread's first slice takes 0.45 ms longer than a later one of its size, and that the workers' buffers changed threads between passes. I built two groups of remedies.

**Warm caches (kept).** A thread keeps its worker index. It reads the trained tables in order before it looks them up at random, and the workers wake and do so during the trunk. On the shared machine, the 20th percentile fell from 3.9 to 3.2 ms, and the trunk's
from 0.35 to 0.27 including the reading. The idle machine did not confirm that. Six alternating runs, in ms:

| | Runs | Median |
|---|---|---|
| One thread, before | 9.51 to 9.99 | 9.71 |
| One thread | 9.38 to 10.36 | 9.51 |
| Three threads, before | 3.83, 4.27, 4.43, 4.46, 4.68, 6.04 | 4.45 |
| **Three threads** | 3.75, 3.76, 4.38, 4.45, 4.52, 4.59 | **4.42** |
| Without fixed worker indices | 3.78, 4.15, 4.44, 4.52, 4.70, 5.86 | 4.48 |
| Without reading the tables | 3.85, 4.05, 4.44, 4.60, 4.64, 7.07 | 4.52 |
| Without the early wake-up | 4.29, 4.47, 4.60, 4.65, 4.83, 6.25 | 4.63 |

The median is 2.15 times one thread, so **2.2 is still missed**. Prefetching a worker's tree, or decoding the base layer a second time on it, gained nothing more on the shared machine.

A process takes either about 3.8 ms (2.5 times) or about 4.5, and with two threads 5.4 or 6.4. One candidate is which cores it gets. A cache line moves between two virtual cores of the shared machine in either 60 to 80 ns or 200 to 240, as between
cores with one L3 cache or two; the guest reports a single L3 cache. Pinned to three cores of which two were near, a frame took 5.08, 5.13, 6.61 and 5.56 ms, and on three distant ones 5.86, 5.86, 7.98 and 4.45. No three near cores were free. A headset's cores share one cache.

**Less traffic between caches (not kept).** Variants alternating in one process, on cores of two L3 caches; the median ratio of 58 and 38 pairs of frames:

| Three threads | Key form | Delta form |
|---|---|---|
| Non-temporal stores for the points | 1.00 | 1.07 |
| For the references | 1.01 | 0.99 |
| A thread prefers the slices that it had in the previous frame | 1.01 | 1.04 |
| All three | 0.99 | 0.99 |

So the loss is not in the output or the references. A profile of 480 frames on three distant cores of the shared machine (13.8 and 6.5 ms) casts doubt on placement as the only cause: the decoder's own work grew by only about 10%, spread over
all kernels, which would allow 2.5 times. The threads polled for 2.0 ms a frame, and were off their cores for about 1 ms each. The next step is a trace of the workers' start and end times on the idle machine, in a slow process and in a fast one.

## Rungs without slices
I expected these to be too quick to matter. They take 7.4 ms, since they are upsampled to as many points as the top rung. Had only
slices gained, a viewer whose link dropped would have planned its upsampling with a decoding rate that was twice too high.

Each pass over a level now splits its nodes into ranges: prediction, positions, colors and output; neighbors split by axis. The SIMD loops
wrote past a node's children, so each range ends with exact stores. The first version gained nothing (8.2 ms). A trace showed why: a frame
has ten passes of 0.1 to 2 ms, and the guest kernel often woke the third thread on the second's core, where it waited up to 1.5 ms. Polling
between passes gives 3.5 to 5.3 ms. Four ranges a thread were replaced by one, since each range scans all nodes for its surroundings.

Polling costs up to 0.6 ms of CPU for each worker and pass. The encoder's pools do not poll.

## Memory
The peak heap of one decoder, without its output, over 40 passes through every rung, form and mix of slices that gives up to 490,000 points of a frame of 950,000 voxels:

| Threads | 1 | 3 | 6 | 8 |
|---|---|---|---|---|
| MiB | 43 | 68 | 89 | 96 |

The limit is 96, so the decoder uses at most six threads. The buffers that slices leave with `SliceWriter` circulate, and each would grow to the largest slice: 73 MB
for 15 slices of 180,000 voxels (calculated). It releases them above 40 bytes for each point of the budget, which made no difference in this run.

## The harness's model
Slices take 1.2 times their serial time for each round. Upsampling without slices gains 0.5 for each further thread, up to four.
Both are fitted to the runs above, whose times with two and four threads vary by 30%.

## The browser
WebAssembly threads need a `SharedArrayBuffer`, and so cross-origin isolation of the top-level page, which an embedded player cannot demand.
They would also need a second build with atomics. One mechanism works everywhere: several workers that share nothing.

- Every worker gets the whole frame and decodes the trunk. Each computes the same assignment of slices, so nothing coordinates them. A slice
  with a delta form stays with the worker that has its reference; the others go to the least loaded.
- Whether a slice's upsampling fits the point budget depends on the real counts of the slices before it, which another worker has. I planned to let the
  client's depths settle that, but a viewer without a pose has none. A worker therefore writes every candidate level, a third more points at most for a surface, and the
  client's worker copies the ones that one decoder would have chosen.
- After an error in one worker, the assignments may differ. The merge detects a missing or doubled slice, and the next frame in key form ends that.

Chromium, the band of [band-pictures](band-pictures.md) from 5 m with a limit of 500,000 points, eight cores of a busy machine. Medians of 4 s, from the request to the merged buffer:

| Workers | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| ms | 52.6, 51.9 | 42.0 | 25.7, 27.8 | 27.5 |

Two workers gain little, probably because delta forms pin a poor first assignment; that was not traced. Rungs without slices stay serial. The memory of several workers was not measured.
