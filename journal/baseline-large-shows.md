# The baseline of the large shows

The baseline is commit `93f7fba0`: the product of release 0.2.0, with the harness that [scores views](view-scoring.md), stalls CPUs and
[times each phase](time-table.md). It ignores `decoder_thread_count` and the time service.

```sh
cmake --preset release && ninja -C build/release voxcast
build/release/bin/voxcast loadtest SCENARIO.toml --scale cores_32 --seed N --report report.json --seconds-csv seconds.csv
```

Real processes, one run after another, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC (family 25, model 1), 125 GiB,
Linux 6.18. Seeds 1, 2 and 3 ran once each, and all twelve runs were valid. For the face's deficit in a window, a copy of `band.toml` had
two more `target` criteria: `face_luma_deficit_p50_db` of `front_row_narrow`, with `window_s = [10, 16]` and `[4, 8]`.

Each cell lists seeds 1, 2 and 3. The figures depend on the machine, so compare only runs that alternate on one.

## Results

| | band | ensemble_small | world | arena |
|---|---|---|---|---|
| Failed required criteria | None | None | **All seeds:** `recovery_max_ms` 37,000; `base_layer_fps_min` 0 | **Seed 1:** `recovery_max_ms` 2,027 |
| Good seconds, % | 45.1, 64.3, 60.3 | 0.3, 0.4, 1.5 | 36.7, 32.0, 38.2 | 95.4, 92.7, 93.2 |
| Share of the bad seconds that lack detail, % | 84, 90, 83 | 91, 91, 96 | 76, 75, 73 | 34, 54, 59 |
| Switches a minute, p95 | 72, 107, 62 | 64, 69, 52 | 490, 536, 465 | 68, 86, 80 |
| Peak age, p50, ms | 353, 350, 365 | 311, 318, 317 | 344, 347, 350 | 354, 354, 353 |
| Archived frames with every layer, % | 66, 94, 97 | 1.8, 1.4, 1.6 | 100, 100, 100 | 100, 100, 100 |
| Relays, cores | 0.70, 0.77, 0.77 | 0.15, 0.15, 0.17 | 3.23, 2.91, 3.31 | 2.59, 2.46, 2.27 |
| Encoders, cores | 6.3, 9.6, 9.1 | 3.5, 3.4, 3.8 | 4.4, 4.3, 4.6 | 6.0, 6.0, 5.9 |
| Delivered to viewers, Gbit/s | 1.46, 1.83, 1.83 | 0.12, 0.10, 0.14 | 7.4, 6.0, 6.7 | 8.0, 7.3, 6.7 |

### band

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| View error of `front_row` in 24-40 s, px | 9.05 | 6.50 | 7.13 |
| Face luma deficit of `front_row_narrow` with the band (10-16 s), dB | 8.46 | 6.51 | 6.71 |
| The same with the solo (4-8 s) | 1.11 | 1.39 | 1.35 |
| Their difference | 7.35 | 5.12 | 5.36 |

| Cohort | Good seconds, % | Switches a minute | Peak age, ms | View error, px | View luma, dB | Mbit/s |
|---|---|---|---|---|---|---|
| `front_row` | 20.2, 23.6, 22.0 | 61, 64, 68 | 346, 345, 358 | 6.86, 5.60, 5.51 | 29.53, 30.22, 30.62 | 11.2, 15.9, 15.5 |
| `front_row_narrow` | 62.3, 88.9, 80.3 | 45, 47, 41 | 348, 348, 366 | 7.32, 6.10, 6.13 | 29.27, 29.86, 29.75 | 4.5, 5.6, 5.9 |
| `floor` | 53.0, 77.9, 74.5 | 97, 128, 55 | 362, 362, 367 | 5.52, 4.05, 4.16 | 27.06, 26.94, 28.45 | 7.0, 6.8, 7.5 |
| `balcony` | 56.3, 86.1, 82.0 | 45, 38, 28 | 350, 346, 361 | 1.33, 1.12, 1.12 | 31.05, 31.03, 31.09 | 10.4, 14.1, 13.4 |

Seed 1 was the machine's first run. Its encoders used a third less CPU and completed fewer frames; the cause was not traced.

### ensemble_small

| Cohort | Good seconds, % | Peak age, ms | View error, px | View luma, dB | Mean layers |
|---|---|---|---|---|---|
| `front_row` | 0, 0, 0 | 260, 268, 263 | 7.69, 7.49, 7.31 | 29.92, 28.16, 29.76 | 2.3, 1.9, 3.0 |
| `floor` | 0.6, 0.8, 3.0 | 330, 339, 348 | 2.95, 3.02, 2.89 | 29.67, 28.12, 29.62 | 2.3, 1.9, 3.0 |

The ten encoders have 20 cores and use under 4, since one encoder of two cores must encode the whole stage.

### world

| Cohort | Good seconds, % | Switches a minute | Peak age, ms | Geometry error, mm | Luma, dB |
|---|---|---|---|---|---|
| `early` | 41.6, 39.9, 44.7 | 573, 587, 539 | 338, 341, 343 | 4.09, 4.05, 3.93 | 30.67, 30.20, 31.28 |
| `rush` | 35.6, 29.8, 35.8 | 556, 591, 484 | 343, 347, 348 | 4.54, 5.11, 4.65 | 28.91, 28.47, 28.92 |
| `rush_wifi` | 34.4, 28.8, 36.9 | 353, 371, 423 | 361, 362, 365 | 5.47, 6.28, 5.20 | 28.73, 28.12, 28.52 |

Good seconds in 25-50 s are 43.9, 26.6 and 40.4%. The last six of the 21 relays served no good second. A recovery of 37,000 ms lasts from
the power loss to the end of the run.

### arena

| Cohort | Good seconds, % | Switches a minute | Peak age, ms | Geometry error, mm | Luma, dB | Longest audio gap, ms |
|---|---|---|---|---|---|---|
| `broadband` | 98.2, 94.8, 96.2 | 34, 63, 52 | 337, 338, 336 | 3.55, 3.53, 3.68 | 32.22, 31.53, 31.66 | 0, 80, 0 |
| `busy_wifi` | 96.5, 95.1, 93.8 | 68, 92, 92 | 360, 360, 361 | 3.73, 3.84, 4.06 | 31.50, 31.00, 30.92 | 120, 420, 260 |
| `narrow_link` | 98.6, 97.5, 97.0 | 26, 41, 51 | 355, 355, 355 | 3.94, 3.95, 4.20 | 31.41, 30.84, 30.81 | 40, 100, 100 |
| `household` | 94.6, 91.9, 93.6 | 111, 86, 118 | 359, 358, 351 | 3.82, 3.97, 4.14 | 31.91, 31.22, 31.09 | 120, 120, 120 |
| `watch_party` | 95.4, 92.7, 95.5 | 55, 89, 73 | 361, 364, 360 | 3.99, 3.98, 4.16 | 31.52, 30.97, 30.62 | 280, 240, 560 |
| `mobile` | 96.4, 92.3, 92.8 | 51, 89, 83 | 356, 354, 354 | 3.58, 3.61, 3.75 | 31.83, 31.28, 31.06 | 120, 400, 160 |
| `weak_headset` | 95.8, 91.8, 90.1 | 39, 70, 55 | 338, 337, 334 | 4.45, 4.50, 4.68 | 31.41, 30.36, 30.06 | 0, 0, 20 |
| `recorded_lte` | 69.5, 69.3, 71.4 | 134, 144, 139 | 362, 362, 364 | 4.14, 4.31, 4.55 | 29.80, 29.34, 29.22 | 1,400, 1,360, 1,340 |

Earlier runs of release 0.2.0 on another machine of 32 cores had a peak age of 260 to 269 ms on broadband, and 93.4 to 97.7% good seconds.
The harness does not cause the 70 ms of difference: on a third machine, with 8% steal, one cycle with 0.2.0's own program had 343 ms.

## Where band's time goes

In ms, over 4,862, 5,107 and 5,094 samples. The limit is calculated from seed 2, the median, and is for the mean over all scenes and viewers.

| Phase | Mean | p50 | p99 | Limit | Kind | How the limit is counted |
|---|---|---|---|---|---|---|
| Sensors | 89.7, 89.4, 89.2 | 89, 89, 89 | 93, 93, 94 | 89.4 | Waits for cameras | Given: the slowest of 24 rigs |
| Rig to encoder | 5.3, 5.6, 6.3 | 2, 3, 3 | 44, 42, 42 | 0.2 | Sends | The last image: 240 KB at 10 Gbit/s |
| Fusion | 15.7, 16.7, 17.6 | 16, 18, 18 | 83, 44, 43 | 10.0 | Computes | With the next two rows: each encoder's 160 ms of CPU a frame, on 16 cores |
| Base layer | 8.5, 8.7, 9.1 | 9, 9, 9 | 22, 18, 30 | | Computes | |
| Fine layers | 16.2, 19.5, 21.4 | 17, 19, 21 | 43, 51, 64 | | Computes | |
| Backbone | 19.6, 17.4, 18.1 | 8, 7, 7 | 76, 39, 46 | 15.5 | Sends | 65% of the viewers at 5 ms, and 35% at 35 ms |
| Relay | 2.5, 2.9, 3.6 | 1, 1, 1 | 14, 15, 27 | 0.8 | Sends | Half a pass: 50 viewers of 38 KB at 10 Gbit/s |
| Access link | 25.7, 27.3, 27.3 | 24, 26, 26 | 63, 65, 67 | 23.8 | Sends | Half the round trip, 13.4, and each cohort's mean frame at its mean rate, 10.4 |
| **Playout margin** | **79.3, 78.4, 77.5** | 79, 80, 80 | 168, 147, 153 | 0 | **Waits** | No repair is needed |
| Decoding | 21.6, 26.4, 25.9 | 23, 26, 25 | 43, 50, 58 | 11.9 | Computes | The same work on each cohort's two or three threads |
| Refresh | 6.8, 6.7, 6.7 | 7, 7, 7 | 14, 14, 14 | 6.9 | Waits for the display | Half a tick at 72 Hz |
| **First displayed** | **291, 299, 303** | 310, 314, 319 | 344, 348, 351 | **158** | | **1.9 times the limit;** 3.0 times without the sensors |

On seed 1, the mean total is 279 in `front_row` and `balcony`, 284 in `front_row_narrow` and 314 in `floor`, whose margin is 95.

| From publication until a frame had reached, ms | Half of the relays | 90% | All |
|---|---|---|---|
| Median frame | 12, 11, 11 | 40, 41, 41 | 40, 41, 41 |
| Slowest 1% | 78, 41, 43 | 108, 51, 49 | 108, 51, 49 |

With four relays, 90% is all of them. Of their frames, 62, 83 and 82% had every layer.

**The last were last by distance** on 97.2, 98.9 and 99.3% of the frames: the two far relays, at depth 1, need 40 ms for a path of 35.
A wait for a CPU explains 2.1, 0.7 and 0.7%, with 73 to 83 ms. The rest are two frames of seed 1 without a known cause (130 ms), and one
frame of seed 2 during a fault.

| Role, in cores | Processes | Computing | Kernel, mostly sending | Waiting for a disk | Waiting for a CPU |
|---|---|---|---|---|---|
| Rigs | 24 | 0.67, 0.66, 0.66 | 0.63, 0.57, 0.54 | 0.01, 0.02, 0.01 | 0.90, 1.05, 0.98 |
| Encoders | 2 | 5.61, 9.12, 8.56 | 0.60, 0.50, 0.46 | 0.01, 0.02, 0.01 | 1.06, 1.66, 1.52 |
| Relays | 4 | 0.44, 0.51, 0.50 | 0.25, 0.25, 0.26 | 0 | 0.36, 0.35, 0.35 |
| Archives | 3 | 0.12, 0.16, 0.15 | 0.18, 0.10, 0.09 | 0.02, 0.04, 0.04 | 0.20, 0.22, 0.23 |
| Control | 3 | 0.20, 0.19, 0.19 | 0.13, 0.12, 0.12 | 0 | 0.67, 0.73, 0.69 |
| Load generator | 1 | 1.82, 2.08, 2.03 | 0.87, 0.84, 0.81 | 0 | 0.30, 0.33, 0.34 |

The machine computed for 27, 39 and 38% of its time, spent 7 to 9% in the kernel and 0.1% waiting for the disk, and was **idle for 65, 53 and 55%**.
The host stole at most 0.1%.

### What to speed up first

The machine is half idle and the relays have no tail, so neither more cores nor another tree would help band.

1. **The playout margin** is 78 of the 141 ms above the limit.
2. **Fusion and encoding** are 35 more. They take 45 ms for 160 ms of CPU, so on average fewer than four cores work on a frame.
3. **Decoding** is 15 more. It probably also limits the detail: `front_row` receives 11 to 16 Mbit/s on links of 40 to 80, and has the fewest good seconds.

Age is not what fails band's seconds, though: 83 to 90% of the bad ones lack detail. For good seconds, decoding threads and detail by view come first.

### The other shows

Means on seed 1, in ms.

| | Sensors | Rig to encoder | Fusion and encoding | Backbone | Relay (p99) | Access link | Margin | Decoding | Refresh | Total | Half; 90%; all relays, median frame |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ensemble_small | 89.5 | 3.6 | 17.2 | 9.8 | 0.3 (4) | 21.6 | 94.5 | 7.3 | 6.9 | 251 | 6; 7; 7 |
| world | 89.5 | 2.0 | 20.8 | 43.6 | 14.5 (183) | 22.0 | 70.8 | 17.5 | 6.8 | 288 | 42; 143; 151 |
| arena | 89.9 | 3.6 | 30.7 | 24.6 | 6.7 (124) | 40.1 | 84.7 | 23.8 | 6.7 | 311 | 16; 54; 54 |

The totals of seeds 2 and 3 are 263 and 266, 293 and 292, and 310 and 308. Only displayed frames count, so world's omit the viewers without a picture.

## Commit `6b6712dc` against the baseline

That commit adds the [time service](time-service.md), [handshake priorities](handshake-priority.md), admission by CPU cost and
[decoding threads](decode-threads.md). The two commits alternated, with the same commands, on another virtual machine of the same kind. All runs were valid.

**Its host was crowded from the fourth run on.** The first rows give the share of the time that the virtual CPUs waited for the host; in the runs above
it was about 0.1% or less. The baseline itself fell from 32-38% to 19-22% good seconds on world. Of the arena's pairs, only seed 1 had equal conditions.

| arena | Baseline | `6b6712dc` |
|---|---|---|
| Waiting for the host, % | 0.5, 0.3, **5.8** | 0.4, **8.0**, **3.6** |
| Failed required criteria | Seed 2: `recovery_max_ms` 2,166 | None |
| Good seconds, % | 94.7, 89.6, 82.6 | 96.4, 86.9, 88.4 |
| The same on LTE | 68.4, 68.1, 62.6 | 74.0, 69.0, 69.0 |
| Seconds with a freeze | 1,695, 1,498, 2,027 | 947, 1,177, 1,324 |
| Late seconds | 303, 612, 656 | **546, 1,532, 1,166** |
| Switches a minute, p95 | 76, 122, 162 | 60, 134, 101 |
| Peak age on broadband, ms | 339, 339, 355 | **353, 370, 365** |
| The same for the worst other cohort but LTE | 362, 364, 366 | **368, 372, 368** |
| Playout margin, mean, ms | 85, 81, 83 | **96, 89, 95** |
| `broadband`: geometry error, mm | 3.56, 3.62, 4.13 | 3.56, 3.73, 4.00 |
| `broadband`: luma, dB | 32.22, 31.42, 30.92 | 32.22, 31.20, 31.36 |
| Longest audio gap outside LTE, ms | 400, 440, 380 | 360, 440, 740 |
| Relays, cores | 2.69, 2.51, 2.47 | 2.78, 2.64, 2.64 |
| Encoders, cores | 6.2, 6.2, 7.6 | 6.4, 6.5, 7.6 |
| Delivered to viewers, Gbit/s | 7.8, 6.8, 5.0 | 8.2, 6.2, 6.0 |

On seed 1, no cohort's geometry error rose by over 0.7%, and none lost luma. On seed 2, with 8% of waiting against 0.3%, that of `weak_headset` rose from 4.6 to 6.9 mm.

| world | Baseline | `6b6712dc` |
|---|---|---|
| Waiting for the host, % | 4.1, 3.0, 5.4 | 4.4, 4.0, 5.5 |
| `recovery_max_ms`, required: at most 2,000 | 37,000 on all seeds | 770, 350, 1,010 |
| `base_layer_fps_min`, required: at least 15 | 0, 0, 0 | **5, 3.5**, 15 |
| Good seconds, % | 19.2, 22.1, 20.1 | 24.7, 22.8, 25.0 |
| The same in 0-5 s | 81, 81, 79 | 100, 99, 99 |
| The same in 25-50 s | 17.2, 17.3, 14.4 | **16.5, 7.9**, 19.1 |
| The same on the last six relays | 0 | 7-59, 3-43, 17-34 |
| Seconds with a freeze, % | 15.9, 14.4, 16.5 | 3.4, 2.3, 3.3 |
| Late seconds, % | 2.8, 1.7, 2.0 | **15.4, 14.9, 14.0** |
| Seconds waiting for admission, % | 0.3, 0.0, 0.0 | **4.3, 2.5, 4.7** |
| Seconds below base quality | 3, 2, 1 | **893**, 4, 0 |
| Longest admission response in 0-12 s, ms | 387, 522, 760 | 356, 282, 1,026 |
| Switches a minute, p95 | 357, 371, 402 | 471, 360, 407 |
| Peak age, p50, ms | 369, 356, 369 | **382, 381, 381** |
| Relays, cores | 3.65, 3.38, 3.70 | 3.80, 3.44, 3.84 |
| Encoders, cores | 5.8, 5.4, 5.5 | 5.9, 5.7, 5.6 |
| Delivered to viewers, Gbit/s | 4.0, 4.2, 4.5 | 4.9, 4.5, 5.0 |

- **Gains.** Distant viewers have a picture, and P3 holds in all six runs, against two of the baseline's six. The arena has 21 to 44% fewer seconds with a freeze.
- **Frames are older.** The arena's playout margin grew by 8 to 13 ms on every seed, and its late seconds by 1.8 to 2.5 times. On world, 14 to 15% of the
  seconds are late. A likely cause is that the time service's tighter bound lets the margin grow up to the deadline; no run isolated it. World's
  figures also include the distant viewers, who displayed nothing before.
- **World's viewers wait longer for admission,** although all are admitted in the end. The 893 seconds below base quality on seed 1 were not traced.
- **World still fails P5** on two seeds, and most of its bad seconds still lack detail.

These runs do not separate the changes; their own entries do.

One pair ran on band, with seed 2 and 1.9 and 1.5% of waiting. Both met the required criteria. Good seconds went from 49.5 to 51.6%, the view error of
`front_row` in 24-40 s from 10.09 to 7.51 px, and the peak age from 367 to 374 ms. The face's deficit went from 6.45 to 6.90 dB with the band, and from 1.39 to
2.38 with the solo. One pair shows no gain, since the baseline had 6.50 px on that seed on the quiet host. A last baseline run, of seed 3, had 56.6% and 7.93 px; time ran out before its pair.
