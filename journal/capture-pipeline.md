# Capture pipeline: speed and overload

## Problem

On four quiet cores the baseline took 27 ms from the last image to the last layer, and 65 ms of CPU.
With three performers or 1,000,000 samples it completed no frame. A standby spent 27 ms of CPU on a
base layer.

## Roofline of fusion

The cores run at 2.7 GHz, measured with a dependent multiply chain. These are estimates for one
performer, counting one cycle per scattered 64-byte access or per four simple instructions:

| Step | Items | Cycles each | Bound, ms | Profile, ms |
|---|---|---|---|---|
| Unproject and bin | 300,000 samples | 4 | 0.4 | 2.4 |
| Sum cells | 390,000 with margins | 10 | 1.4 | 2.8 |
| Windows and planes | About 85,000 cells | 55 | 1.7 | 2.1 |
| Select and color | 106,000 voxels | 30 | 1.2 | 3.2 |

Fusion is a little over twice the bound of 4.7 ms, and its profile is flat.

## Attempts

CPU time of fusion on `walk`. The machine was busy and varied by up to 50% between runs.

| Version | ms | Finding |
|---|---|---|
| Plane fits; each brick follows linked ranges of unprojected points | 32 to 37 | Half in gathering samples |
| Gathering split into three loops; temporal filter added | 25 | 59% of the gathering on one load that misses the cache |
| Samples packed per brick; bitmaps instead of a 1.5 MB map in the filter | 22 | Bound by instruction count |
| Highway for unprojection, cell numbering and windows; 16-bit color sums; 7-voxel color kernel; moving bricks compared every third frame | 10.5, against 24 in alternating runs | In the profile: binning 5.1 to 2.4 ms, sums 5.5 to 2.8, windows 2.3 to 1.4, colors 3.3 to 1.9 |

A wrong guess: that disabled speculative store bypass serialized the scattered stores. A
microbenchmark took 0.61 ns with late store addresses and 0.50 ns with early ones.

A standby voxelizes at most 64,000 unfiltered samples. Its base layer's geometry error is the same
to 0.1 mm in six scenes, and its CPU time fell from 27 to 5 ms a frame.

## Three performers

Three performers took 89 ms of CPU time a frame on four cores, and a busy host lost fine layers. On one Zen 5 core
the frame took 47 ms: 21 for fusion and 26 for the codec. The bounds count cycles as above, at 2.7 GHz:

| Step | Items | Cycles each | Bound, ms | Before, ms | After, ms |
|---|---|---|---|---|---|
| Unproject, bin and sum cells | 390,000 samples | 13 | 1.9 | 3.7 | 4.1 |
| Windows, planes and column owners | About 200,000 cells | 35 | 2.6 | 6.5 | 3.0 |
| Colors | 305,000 voxels | 20 | 2.3 | 5.5 | 3.4 |
| Sort and build the octree | 305,000 voxels | 15 | 1.7 | 3.7 | 3.6 |
| Key forms | 110,000 nodes | 110 | 4.5 | About 9 | About 9 |
| Delta forms | The same | 130 | 5.3 | About 13 | About 3 |

The times are shares of a profile. The rest is the temporal filter and copies. Each change, for three performers:

| Change | Effect alone |
|---|---|
| Plane fits, shapes and column owners with one cell per SIMD lane; cells numbered by address; colors in five loops without branches | Fusion 20.9 to 15.1 ms; 303,562 voxels against 303,564 |
| Delta forms of a slice's level only if the levels above saved 20%, with one task for all layers of a slice | Codec 26.5 to 15.1 ms, decoding 10.2 to 6.8 ms; delta chain 2.0% larger, key forms 0.7% smaller |
| Table lookups in the temporal filter; no copy of the fused frame | Within the noise for three performers; fusion 7.4 to 6.7 ms for one |
| A frame that waits behind a slow one gets its base layer instead of being dropped | The concert's archive lacked 2 to 5 frames, and now none |
| One heap for all threads, with 112 MiB touched at start-up | The first frame after the concert's cut to three performers: 144 to 37 ms. Page faults at such a cut: 7,869 to 740 |

On four idle cores of a family 25 EPYC, medians of three alternating runs, in ms:

| `ab76bb7` → `0268b6a` | CPU | Fusion | Base, p50 | Last, p50 | Last, p99 |
|---|---|---|---|---|---|
| `dance` | 32 → 23 | 12.5 → 10.5 | 9.9 → 9.2 | 17.5 → 14.1 | 25.1 → 22.2 |
| `trio` | 77 → 51 | 27.2 → 22.9 | 12.9 → 13.3 | 25.9 → 22.3 | 32.3 → 33.3 |

Latency there did not follow the CPU time, and eight threads are no faster than four. Waking sleeping worker threads is the
suspect. An earlier measurement with oneTBB on eight cores had a better p99 (17.9 and 28.8 against 22.0 and 34.3),
though not in alternation. Threads that stay awake from a frame's first task to its last should be tried next.

Skipping delta forms is a trade. `dance` pays 3.0% more bytes and `walk` 3.1%, `sway` and confetti nothing, and a viewer
decodes a third faster. Files keep every delta form, since nothing waits for them.

Failures and wrong guesses:
- Clang had turned the loops that were written without branches back into branches. `-x86-cmov-converter=false` gave fusion
  7% and cost the codec 6%; explicit SIMD made it unnecessary.
- The new voxel order broke the temporal filter on a flat wall. Its color table had a power-of-two size, so later
  voxels displaced whole blocks. The size is now a prime.
- Retrying a finer base layer only when the last one had room to spare: no measurable gain.
- I expected oneTBB's spinning to be a third of the CPU time. A pool that sleeps saved 5 to 9% on idle cores at equal
  latency. On a machine at twice its capacity the pool used 15% less CPU time but was later in seven of nine pairs of runs
  (median 95 against 76 ms); yielding instead of sleeping did not close that gap. The pool stayed because it can end its
  threads, which an encoder under a CPU limit needs ([encoder-overload.md](encoder-overload.md)).

## Overload

The limiter in this section has since been replaced: see [encoder-overload.md](encoder-overload.md).

The first limiter added a layer only below 65% load and removed layers above 95%. It sat at 23 ms a
frame without completing any. It now predicts the next layer's cost from the last one's. The cheap
base-only path then made it oscillate by construction, since 15% load invites restoring every layer;
a failed raise now blocks raises for two seconds.

On a host that stole 3 to 7% of the CPU time, the concert fell from 0.94 to 0.55-0.86 good seconds.
Three slow frames cut the limit, and it then climbed one layer per five frames. The first raise now
returns to the previous limit. Its gain was not measured alone.

With fusion and encoding in sequence, a busy machine fell to the base layer whenever fusion and the
sort together exceeded the frame interval. They now overlap on two threads.

## Misses of the first optimization pass

The latency targets (base layer in 5 ms, last layer in 15 ms at p99, on four cores) were not met; the
later figures are in [release-figures](release-figures.md#time). Fusion's serial parts take 0.15 ms and the
codec's base layer 1.5 ms, so perfect scaling would put the base layer at about 4.8 ms. Eight threads
instead of four gained only 1.5 ms. Waking idle workers and cold caches are the suspects for the
rest; this was not confirmed. Binning each image on arrival could hide 0.6 ms and was not built.

One node holds 1,000,000 samples at 30 fps, so a stage is not split across nodes.
