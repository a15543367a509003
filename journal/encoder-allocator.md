# The encoder's allocator, and the return of a failed encoder

## Problem
`band.toml` at `cores_32` had 90.1 to 90.9% good seconds on real processes, against 99.8% in the simulator. A temporary trace logged each step of the
encoder with the process's page faults, each change of the effort level, and each frame at each viewer. Seed 1, which had 78.6% in that run:

| Seconds | Share of the bad seconds | Cause |
|---|---|---|
| 7 to 9 | About a sixth | The cut to six performers. 77,000 page faults made one base layer take 266 ms, against about 6 |
| 21 to 29 | At least two thirds | The cut to 16 dancers: 58,000 faults, and 206 ms. The roots failed over to the standby, whose first fused frames took 380 ms with 100,000 faults. For 7 s, both encoders were on trial in turn |

So one slow frame costs far more than itself. An encoder of a large stage had a glibc arena for each thread, since [one arena was slow](rig-reading.md#the-heap),
and such arenas cannot be touched ahead.

## Options
One quiet machine of 32 cores (AMD EPYC), in the order of the rows, one run each. Steps are medians for 16 dancers, in ms.

| Encoder's allocator | Seed | Host wait, s | Good seconds, % | Switches a minute, p95 | Faults at a cut | Fusion; base; fine |
|---|---|---|---|---|---|---|
| glibc, an arena for each thread | 1 | 4 | 78.6 | 68 | 58,000 to 77,000 | 10; 6; 14, while shedding |
| **TCMalloc, 1,536 MiB touched (chosen)** | 1 | 4 | 98.4 | 52 | Under 2,000 | 10; 6; 18 |
| glibc on huge pages (`glibc.malloc.hugetlb=1`)\* | 1 | 11 | 94.9 | 50 | Under 2,000 | 21; 10; 23 |
| TCMalloc, 1,536 MiB touched\* | 2 | 6 | 98.1 | 40 | Under 2,000 | 11; 6; 19 |

\* With a delay limit of 100 ms at full effort, instead of 50.

Huge pages also removed the spikes at the cuts. That run had slower steps, and more wait for the host, so it does not rank the two allocators.
TCMalloc won because it can be touched ahead, whatever the kernel's setting for huge pages and however slowly the host provides memory. It also replaces the choice between one arena and many,
which had a trap: a thread that resolved a host name created a second arena before the setting, and the reserve was unmapped.

The other commands keep glibc's allocator, so `voxcast encoder` executes itself again with the library preloaded, as `voxcast simulate` does for its settings. The reserve is
freed first and then populated with `MADV_POPULATE_WRITE`. Holding the blocks while touching them had made a restarted encoder grow its heap beside them, to 1,922 MiB.

The cost is resident memory: a standby holds the reserve too. The two-hour run in [soak](soak.md) started before this change, so TCMalloc's growth over hours is not measured.

## The return
With TCMalloc, a third to two thirds of the remaining bad seconds, and a fifth to half of the switches, lay in 34 to 39 s. The restarted encoder is the preferred one, so its subscribers took all layers from both for a trial.
Two encoders of 10 cores and the load generator saturate the machine. Real-time priority ended, each step took two to three times as long, and both shed layers.

| Option | Verdict |
|---|---|
| Never leave a healthy standby | Not built. Stages would pile up on the encoders that survived, and a third encoder would stay in use |
| Return after a minute | Not built. It only moves the damage |
| **The encoder says that it is busy (chosen)** | While its heap is cold, or its machine is under half idle. A subscriber whose active path lacks layers still tries it |

An encoder with a machine of its own gets its subscribers back as before, about a second later.

## Result
`bc1d8c70` with the trace, on one machine, in this order after a short run that was discarded. It includes [the new playout margin](steady-picture.md#switches-in-a-bands-show) and other changes of that day, so
the gains are not each change's alone. The runs did not alternate with [the baseline's](baseline-large-shows.md), which are from another machine of the same kind.

| Seed | Host wait, s | Good seconds, % | Switches, p95 | `front_row` in 24-40 s, px | The baseline's | Face: band less solo, dB | Relays, cores; the baseline's | Mbit/s a viewer |
|---|---|---|---|---|---|---|---|---|
| 1 | 253 | 87.0 | 61 | 3.17 | 9.05 | -1.8 | 0.97; 0.70 | 13.5 |
| 2 | 6 | 99.7 | 19 | 2.57 | 6.50 | -0.6 | 1.02; 0.77 | 17.9 |
| 3 | 3 | 96.9 | 20 | 2.85 | 7.13 | 0.1 | 1.00; 0.77 | 16.3 |
| 4 | 17 | 98.9 | 23 | 2.68 | | -1.8 | 0.99 | 16.7 |

| Cohort | View error, px: seeds 2, 3 | The baseline's | View luma, dB | The baseline's |
|---|---|---|---|---|
| `front_row` | 2.24, 2.25 | 5.60, 5.51 | 34.6, 34.6 | 30.2, 30.6 |
| `front_row_narrow` | 2.64, 2.67 | 6.10, 6.13 | 31.2, 31.4 | 29.9, 29.8 |
| `floor` | 2.64, 2.62 | 4.05, 4.16 | 30.0, 29.9 | 26.9, 28.5 |
| `balcony` | 0.72, 0.74 | 1.12, 1.12 | 32.9, 32.9 | 31.0, 31.1 |

No run had 2,000 page faults in any second, and in none did the restarted encoder get a trial. In seeds 2 and 3, the primary never left its full effort. In seed 1, real-time priority was mostly off, the steps took
twice as long, and the encoder fell to the fewest samples at 0.5 s. Seed 3's bad seconds are [probably a relay's rate cap](world-on-one-machine.md).

Where the time goes in seed 2, in ms. The limits are those of [slice-selection](slice-selection.md#where-the-time-goes).

| Phase | Mean | p99 | Limit |
|---|---|---|---|
| Sensors | 89 | 89 | 89 |
| Rig to encoder | 1.6 | 4 | 0.2 |
| Fusion; base layer; fine layers | 8.6; 4.1; 13.8 | 14; 7; 22 | 20 together |
| Backbone | 19 | 40 | 16 |
| Relay | 4.7 | 17 | 1.2 |
| Access link | 33 | 77 | 29 |
| Playout margin | 27 | 82 | 0 |
| Decoding | 24 | 42 | 25 |
| Refresh | 7 | 14 | 7 |
| **First displayed** | **231** | 290 | **187** |

That is 1.2 times the limit. A median frame reached half of the relays 9 ms after its publication, and all four after 38; the slowest 1% took 39 and 43 ms. The last relays were last by distance on every frame.
The encoders computed on 10.2 cores and waited for a CPU on 0.95, and the relays 1.0 and 0.04. The machine was 45% idle.

**What stands between this and 15 switches a minute.** That is 9 switches in 36 s, and 6 for a viewer who joins at 14 s. The two failovers take up to four of them, with three bare base layers each.
Only a standby with all layers would remove the encoder's, and two of those saturate this machine.

### In alternation with 0.2.0

The first four runs, at bc1d8c70 with a trace, did not alternate:

| | Target | Seed 2 | Seed 3 | Seed 4 | Seed 1, crowded host |
|---|---|---|---|---|---|
| CPU time that the host withheld, s | | 6 | 3 | 17 | 253 |
| Good seconds, % | 98 | 99.7 | **96.9** | 98.9 | **87.0** |
| Quality switches a minute, p95 | 15 | **19** | **20** | **23** | **61** |
| View error of the front row among the dancers, pixels | 2 | **2.6** | **2.9** | **2.7** | **3.2** |
| Luma deficit of a face at 12 Mbit/s: with the band; solo, dB | | 0.7; 1.4 | 1.4; 1.3 | 0.7; 2.5 | 0.0; 1.8 |
| Relays, cores | | 1.0 | 1.0 | 1.0 | 1.0 |

**Fresh seeds did not confirm them.** 93f7fba0 and 78b80365 alternated on one machine, and all six runs were valid.

| Seeds 11, 12, 13 | 93f7fba0 | 78b80365 | Floor |
|---|---|---|---|
| CPU time that the host withheld, s | 13, 0, 1 | 20, 3, 1 | |
| Good seconds, % | 47.3, 51.2, 67.3 | **77.6, 92.9,** 99.8 | 96 |
| Switches a minute, p95 | 85, 72, 109 | **39,** 23, 21 | 25 |
| View error of the front row, pixels | 6.7, 7.3, 6.9 | 3.0, 2.7, 2.6: 0.38 to 0.46x | 0.6x |
| Relays, cores | 0.72, 0.69, 0.82 | 0.97, 1.01, 1.01: **1.35, 1.46,** 1.23x | 1.25x |
| Mbit/s for each viewer | 10.2, 8.9, 11.1 | 13.4, 17.5, 17.5 | |

Seed 11 was the machine's first run of that commit, and its lower rate suggests the relays' cap. Seed 12 had the full rate, so I suspect the encoder. Neither was traced.
