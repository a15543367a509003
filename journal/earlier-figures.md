# Figures of earlier versions

Sections of the performance pages that measured or compared old commits, as they stood before 0.3.0. "This version" is commit `947e099` of 0.1.0, and "the baseline" is
[`d46c503`](baseline.md). [The figures of 6c8a6fd](release-figures.md) are older, and the current ones are in [docs/performance](../docs/performance/README.md).

## The arena with 600 viewers

Commit `3657df46`, with seeds 1 to 3, one run each, and 2 to 8 s of steal. [Release 0.2.0](baseline-large-shows.md#arena) ran the same seeds on another machine of
that kind. The nodes had [real-time priority](../docs/deployment.md#machines-and-ports); [Pipeline](../docs/performance/pipeline.md#a-frame-from-capture-to-display) has a frame's phases.

| `cores_32` | Target | `3657df46` | Release 0.2.0 |
|---|---|---|---|
| Good seconds, % | 99.1 | **98.2, 98.4, 98.5** | **95.4, 92.7, 93.2** |
| Good seconds on the LTE trace, % | | 84.6, 84.4, 83.6 | 69.5, 69.3, 71.4 |
| Good seconds, worst other cohort, % | 98.5 | **96.7, 97.2, 98.2** | **94.6, 91.8, 90.1** |
| Peak age on broadband, ms | 200 | **243, 235, 235** | **337, 338, 336** |
| The same in the worst cohort other than the LTE trace | 290 | **321, 320, 319** | **361, 364, 360** |
| Narrow link: geometry error, mm | 4.5 | 4.1, 4.1, 4.3 | 3.9, 4.0, 4.2 |
| Narrow link: luma, dB | 31.9 | **31.5, 30.9, 31.2** | **31.4, 30.8, 30.8** |
| Broadband: geometry error, mm | | 3.6, 3.5, 3.7 | 3.6, 3.5, 3.7 |
| Broadband: luma, dB | | 32.2, 31.8, 32.0 | 32.2, 31.5, 31.7 |
| Quality switches a minute on broadband, p95 | 4 | **6**, 4, **5** | **34, 63, 52** |
| The same in the worst cohort other than the LTE trace | 15 | **33, 28, 44** | **111, 92, 118** |
| Longest audio gap on broadband, ms | 150 | 0, 0, 0 | 0, 80, 0 |
| The same outside the LTE trace | 150 | **600, 400, 480** | **280, 420, 560** |
| Cores, median of the runs: encoders; relays | | 7.4; 2.6 | 6.0; 2.5 |

Its standby encoder encodes every layer at this scale.
Errors are measured against the rigs' uncorrected samples, so [calibration lowers the score](camera-errors.md#a-cost-in-the-load-tests-score)
at high detail while it brings the picture closer to the true scene.

## The arena with 40 viewers on 8 cores

The two versions ran at the same time, each on 8 virtual cores of a family 26 EPYC. A list gives the seeds 5201 to 5203, with 21, 1 and 1 s of steal.

| `cores_8` | Target | This version | Baseline |
|---|---|---|---|
| Good seconds, % | 99.1 | **87.8, 92.0, 90.2** | **96.7, 97.4, 96.1** |
| Archived frames with every layer, % | 99.9 | **75.9, 88.1, 91.2** | **87.9, 95.8, 91.4** |
| Narrow link: geometry error, mm | 4.5 | 4.1, 3.6, 3.9 | **13.1, 13.1, 13.1** |
| Narrow link: luma, dB | 31.9 | **31.1, 31.2, 31.8** | **29.6, 29.4, 30.4** |
| Broadband: geometry error, mm | | 3.7, 3.5, 3.6 | 3.5, 3.3, 3.4 |
| Broadband: luma, dB | | 32.4, 32.4, 32.9 | 33.4, 33.2, 33.8 |
| Weak headset: geometry error, mm | | 4.5, 4.4, 4.5 | 6.3, 5.5, 6.8 |
| Weak headset: luma, dB | | 31.5, 31.4, 32.3 | 31.4, 31.5, 31.7 |
| Quality switches a minute on broadband, p95 | 4 | **53, 50, 43** | **85, 87, 63** |

This version corrects the rigs' position errors, which the score's reference keeps. That [costs up to 1.5 dB](camera-errors.md#a-cost-in-the-load-tests-score) of scored luma.

Eight cores leave this show's whole cluster no margin. This version is **worse than the baseline** here, although a slightly earlier commit
was [better on another machine](encoder-scaling.md#two-machines-disagree). Give each encoder a machine with at least eight cores.

## Viewers for each relay

```sh
benchmarks/cluster/density.py voxcast benchmarks/cluster/concert.toml --scale viewers_3600
```

There are four relays of four threads, and 3,600 viewers. The versions alternated. A list gives the seeds 20270108 to 20270110, one run each,
with at most 2 s of steal. The delivered rate is `viewer_delivered_mbps` in the report of `voxcast loadtest`, which the script runs.

| | Target | This version | Baseline |
|---|---|---|---|
| Good seconds, % | 98 | 98.8, 98.6, 99.3 | **76.3, 80.7, 81.3** |
| Relay CPU time for each viewer-second (mean cores / 3,600), ms | 0.7 of the baseline | **1.38, 1.53, 1.42** | 1.40, 1.35, 1.38 |
| Delivered to viewers, Gbit/s | | 20.9, 20.6, 21.0 | 17.7, 19.9, 19.1 |
| Mean cores of the load generator | | 10.3, 11.0, 10.4 | 10.2, 10.1, 10.0 |
| Broadband: geometry error, mm | 3.5 | 2.9, 2.8, 2.8 | 2.8, 2.8, 2.8 |
| Broadband: luma, dB | 33 | 36.1, 34.3, 35.0 | 35.9, 34.7, 35.3 |
| Narrow link: geometry error, mm | | 2.9, 2.9, 2.8 | 3.6, 3.7, 3.6 |
| Narrow link: luma, dB | | 36.0, 34.2, 35.0 | 35.7, 33.8, 34.4 |
| Weak headset: geometry error, mm | | 2.9, 3.7, 2.8 | 3.9, 3.6, 3.6 |
| Weak headset: luma, dB | | 36.1, 34.0, 34.6 | 35.2, 33.9, 34.4 |

Most bad seconds of both versions lack detail. With 4,800 viewers, commit `771280f` had **92.9%** good seconds and delivered 17.5 Gbit/s (one run).

## The concert on 60 machines

The concert's `full` scale has 20,000 viewers, 200 relays and 40 encoders. Commit `947e099` ran it twice, with every fault, on 60 virtual
machines of 8 cores (AMD EPYC, family 26). Both runs met every required criterion. The journal has
[three runs on smaller layouts](cluster-scale.md#the-concert-with-20000-viewers) that did not, and the
[previous release's runs](release-figures.md#join-storm-and-faults) of other scenarios.

| | Target | First run | Second run |
|---|---|---|---|
| Good seconds: all; 5th percentile viewer | 98%; 90% | 99.5%; 96.4% | 99.5%; 96.4% |
| Seconds below base quality, of 1.05 million | | 0 | 0 |
| Longest recovery, ms | 2,000 | 0 | 389 |
| Lowest base-layer rate, fps | 15 | 21.5 | 20 |
| Slowest answer to a join, ms | | 691 | 690 |
| Longest broadband freeze, ms: encoder fault; relay fault | 100; 250 | 100; 89 | 100; 89 |
| Longest freeze at the cellular rate drop, ms | 300 | **611** | **611** |
| Broadband: geometry error, mm; luma, dB | 3.5; 33 | 2.9; 36.1 | 2.9; 36.1 |
| Excess age, p99, ms: broadband; all | 150; 250 | **242; 253** | **252; 255** |
| Quality switches a minute, p95 | 8 | **13** | **16** |
| Age drift of weak headsets, ms | 34 | **100** | **45** |
| Mean layers; Mbit/s for each viewer | | 11.0; 9.1 | 11.0; 9.1 |
| Mean cores: encoders, relays, load generators | | 3.9, 65, 74 | 3.8, 66, 76 |
| Steal, s: all machines; the worst | | 318; 79 | 286; 62 |

**Only 0.3% of the viewers' 1,187 GB crossed a real network,** because viewers share a machine with their relays. Rig images, relay
trees and standby sessions brought the traffic between machines to 55 GB. That network consisted of software tunnels, and the
machines' speed varied by up to a factor of two.

## A band, with head poses

Seeds 1 to 3, one run each, on idle hosts. The two versions ran on different machines of that kind.

| | Release 0.2.0 | `3657df46` |
|---|---|---|
| Good seconds, % | 45.1, 64.3, 60.3 | 90.5, 90.9, 90.1 |
| View error of the front row among the dancers, pixels | 9.1, 6.5, 7.1 | 2.8, 2.8, 2.9 |
| Quality switches a minute, p95 | 72, 107, 62 | 52, 71, 66 |
| Relays, cores | 0.70, 0.77, 0.77 | 1.0, 1.1, 1.0 |

The targets of 98% and 15 switches are missed. Most bad seconds are those in which [the encoder sheds layers](shorter-delay.md#band): at a cut to a larger scene,
and while the failed encoder returns.

On an earlier build and seed 2, the watched face lost no luma against a solo act at 12 Mbit/s; in release 0.2.0 it lost 5.1 dB.
On a host that withheld the CPUs for 4 to 7% of the time, an earlier build had 51.1% good seconds, and release 0.2.0 had 41.5%.

## Bytes saved against bitstream version 1

```sh
rate_distortion frames/ --program OLD/voxcast --json > old.json
rate_distortion frames/ --reference old.json --live
rate_distortion frames/ --reference old.json --bitrates 0.6,0.8,1.2,1.6,3,3.7,4.2
```

At the quality that version 1 has at 2, 4 and 8 Mbit/s: geometry error and luma PSNR are no worse, and chroma is within 0.5 dB.
Both curves are interpolated linearly between consecutive points, and errors are the means of three frames. Where version 1 is
lossless below 8 Mbit/s, its top layer is compared.

| Input | Live ladder | Files with `--bitrate` |
|---|---|---|
| loot (floor: 40% on average; goal: 65, 60, 50%) | 60, 58, 52% | 61, 59, 55% |
| loot, key forms only (goal: 50%, **missed**) | | 50, 47, 44% |
| dance | 63, 54, 23% | 60, 59, 25% |
| dance, printed | 69, 65, 30% | |
| trio | 58, 58, 64% | 67, 73, 65% |
| tum | 29, 43, 20% | 27, 41, 20% |

On loot, files with delta forms are 22, 23 and 20% smaller than those without (floor: 15%).

### The live ladder on loot

The right half is version 1. Geometry error is RMS, in voxels; PSNR is luma, chroma in dB. Flicker is the RMS change of the luma error
between two frames, in 8-bit levels, at voxels that did not change. It is higher than version 1's below 3 Mbit/s.

| Layers | Mbit/s | Error | PSNR | Flicker | Mbit/s | Error | PSNR | Flicker |
|---:|---:|---:|---|---:|---:|---:|---|---:|
| 1 | 0.11 | 2.78 | 27.2, 39.7 | 4.6 | 0.34 | 7.99 | 27.0, 41.8 | 2.0 |
| 2 | 0.17 | 1.12 | 27.5, 39.9 | 4.1 | 0.46 | 7.02 | 27.4, 42.0 | 2.9 |
| 3 | 0.21 | 1.12 | 28.5, 40.4 | 3.8 | 0.60 | 5.71 | 28.0, 42.4 | 2.8 |
| 4 | 0.30 | 1.12 | 29.9, 43.3 | 3.4 | 0.82 | 3.96 | 29.3, 43.9 | 2.2 |
| 5 | 0.53 | 0.62 | 30.1, 43.4 | 3.2 | 1.16 | 3.24 | 29.9, 44.1 | 2.3 |
| 6 | 0.80 | 0.62 | 32.0, 45.0 | 2.9 | 1.95 | 1.94 | 31.9, 45.0 | 2.4 |
| 7 | 1.61 | 0.62 | 34.1, 45.7 | 2.9 | 2.83 | 1.65 | 32.7, 45.1 | 2.4 |
| 8 | 1.61 | 0.62 | 34.1, 45.7 | 2.9 | 3.80 | 1.28 | 33.8, 45.2 | 2.5 |
| 9 | 3.29 | 0.38 | 35.8, 46.2 | 2.5 | 4.65 | 0.87 | 35.3, 45.4 | 2.5 |
| 10 | 3.97 | 0.38 | 37.4, 46.4 | 2.4 | 6.28 | 0.74 | 36.0, 45.4 | 2.4 |
| 11 | 3.97 | 0.38 | 37.4, 46.4 | 2.4 | 8.46 | 0.55 | 37.3, 45.4 | 2.3 |
| 12 | 10.25 | 0.00 | 41.5, 47.0 | 2.0 | 11.07 | 0.00 | 40.1, 45.5 | 2.2 |

## Eight cores against four

Eight cores are only **1.1** times as fast as four for `trio`, against a target of 1.5. On a family 26 EPYC, three alternating pairs of runs at `947e099`
gave 1.4, 1.5 and 1.6 at p50, with 13.5 ms on eight cores. Their p99 was 122 to 139 ms, against 212 to 238 on four cores; that machine had just started, and the stalls were not traced.

## Browsers and commands

```sh
voxcast loadtest benchmarks/cluster/arena.toml --scale cores_8 --browser-viewers 8 --seed SEED
```

Eight [headless Chromium viewers](../docs/load-testing.md#browser-viewers), one for each cohort of [the arena](../docs/performance/cluster.md#the-arena), ran beside 40 native
viewers on 32 quiet virtual cores (AMD EPYC), near commit `fb101104`. Each cell gives the seeds 101 and 102, one run each. No GPU was measured.

| | Browsers, over WebRTC | Native viewers |
|---|---|---|
| Good seconds without the LTE trace, % | 99.2, 98.2 | 99.3, 98.9 |
| Good seconds with it, % | 97.3, 96.7 | |
| Geometry error, mm | 3.8, 3.7 | |
| Luma, dB | 32.6, 32.0 | |

Both runs met every required criterion. The LTE trace, whose outages freeze any viewer, has one in eight browsers but one in twenty native viewers.

Two other configurations ran at commit `b3741e4`, and met every required criterion:

| Option | Good seconds of browsers, % | Of native viewers, % | Wait for the host, s |
|---|---|---|---|
| `--browser-transport websocket`, under BBR; one run | 91.0 | 97.0 | 1 |
| `--scale cores_32_browsers`; the file's seed and seeds 2 and 3 | 58.2, 77.0, 85.7 | 72.9, 82.5, 88.7 | 670, 386, 67 |

That scale has 600 native viewers. Its browsers and encoders compete for cores, so it mostly measures the machine.

In `benchmarks/browser/network_change.toml`, eight browsers that know 40 relays lose their link for 2 s and return with a new address.
The longest freeze, outage included, is 2.33 s with WebRTC and 2.28 s with WebSocket (one run each, commit `47b2852`, 16 cores).

### Commands and the C API

`benchmarks/commands/time_commands.py`, after `make test-tools`, times the commands, the C API and the browser's first frame on a small
input and on one with ten times the rig samples, relays, duration, tickets, pixels and frames. This is one run with `--no-browser`, at commit `8314658`,
on 16 cores that two load tests also used for most of the run, so the times are pessimistic. The encoder lowered its detail in the large show, so both PLY sequences
average 106,000 to 120,000 points a frame.

| Milliseconds | Small | Large |
|---|---|---|
| `init`; `up`, with 3 or 30 relays | 426; 2,072 | 742; 5,722 |
| `status`; `stage hold` | 425; 717 | 294; 400 |
| `stage calibrate` | 3,603 | 3,618 |
| `ticket`; `ticket revoke` of 10 or 100 ids | 46; 198 | 29; 236 |
| `node token`; `relay --join` until a viewer has played | 96; 826 | 43; 227 |
| Dashboard: status; metrics; preview | 5; 3; 29 | 5; 2; 40 |
| `watch` until its first frame; with a point budget | 79; 53 | 30; 20 |
| `replay list`; `verify` of 6 or 60 s | 277; 1,121 | 130; 2,109 |
| `replay export` to .vxc; to .wav; of the last two frames | 298; 370; 458 | 587; 538; 282 |
| `replay broadcast` until a viewer has played | 1,538 | 1,364 |
| `encode` of 30 or 300 frames; with `--bitrate 2` | 996; 3,815 | 1,529; 2,727 |
| `decode` of those frames | 431 | 1,777 |
| `voxcast_rig_publish_raw_images()`, 92,000 or 920,000 valid pixels | 4 | 22 |
| `voxcast_rig_publish_audio()` of 10 ms | 0.06 | 0.05 |

For each C API call's time and allocation count, run this in `voxcast-data/credentials` beside the demo:

```sh
../../build/release/bin/sdk_benchmark 127.0.0.1:7400 ca.crt demo.ticket --duration 10
```

## Failover

`voxcast loadtest scenarios/NAME.toml --scale cores_8`, one run each on 8 cores of [the test machine](../docs/performance/cluster.md), at commit `47b2852`.
Every required criterion holds, as it does in `control_faults`. The longest recovery of any viewer was 898 ms.

| Fault | Scenario | Target | Measured |
|---|---|---|---|
| Encoder crash, pause, one-way cut or cut from the rigs; failover without etcd | `encoder_faults` | 100 | 100 |
| Relay crash, pause, cut or lack of CPU; a second fault during recovery; failover without etcd | `relay_faults` | 250 | 89 |
| Every relay of a region | `region_loss` | 1,000 | 178 |

`region_loss` **misses** its target of 90% good seconds after the last fault, with 67%. Its encoders omit fine layers from most frames
when three stages share 8 cores. In `encoder_faults`, 9 of 2,504 viewer-seconds had a frame below base quality; the likely cause is
[late images from the harness](independent-check.md#review-of-those-exclusions).

With a standby that encodes every layer, an encoder's power loss costs no detail. In one run of `benchmarks/cluster/arena.toml --scale cores_32` at `845fafa`, with
two such faults, every archived frame was complete, and none of 150 broadband viewers displayed a base-only frame around either.

## Overload

`voxcast loadtest scenarios/NAME.toml --scale cores_8`, one run each on 8 cores of [the test machine](../docs/performance/cluster.md), at commit `47b2852`.
Every required criterion holds. A recovery of 0 means that no freeze over 183 ms followed a fault.

| Fault | Scenario | Lowest frame rate | Recovery, ms | Longest broadband freeze, ms |
|---|---|---|---|---|
| Three times the capacity joins, and half of the relays fail twice | `overload` | 26.5 | 412 | 233; 78 during the joins |
| Every relay at 10% of its egress, then at 40% of its CPU | `starved_relays` | 26.5 | 0 | 178 |
| Every encoder at 20% of its CPU | `encoder_overload` | 29.5 | 441 | 267 |

In `overload`, every join was admitted or refused within 415 ms.

In `regression/starved_standby`, the primary encoder crashes while its standby has 0.05 cores. At `947e099`, on an overloaded host, the median recovery was 1,031 ms,
and **three of eight runs failed P3**. Running beside it, the baseline had 800 ms and failed two of nine.

## The simulated arena

`voxcast simulate-gate benchmarks/cluster/arena.toml --seed 30001 --seed-count 10 --cohorts`. Every run met every required criterion.
[Cluster](../docs/performance/cluster.md) has it on real processes.

| Cohort | Bad seconds | Switches a minute | Longest freeze, ms | Audio gap, ms | Excess age, ms | Error, mm | Luma, dB | Mbit/s |
|---|---|---|---|---|---|---|---|---|
| All 40 viewers | **1.6%** | 18 | 2,746 | 1,073 | 233 | 3.4 | 32.3 | 14.9 |
| Broadband | 0 | **6.5** | 85 | 10 | **135** | 3.4 | 33.2 | 22.1 |
| Busy Wi-Fi | 0.9% | 11 | 136 | 82 | 229 | 3.6 | 31.9 | 11.0 |
| Household | 0.6% | 11 | 111 | 52 | 238 | 3.4 | 32.5 | 14.2 |
| Mobile | 0.3% | 9 | 96 | 38 | 215 | 3.4 | 32.9 | 18.2 |
| Narrow link | 0.05% | 6 | 81 | 4 | 205 | 3.6 | 32.0 | 5.6 |
| Recorded LTE, with its outages | 24% | 59 | 2,746 | 1,073 | 2,077 | 3.7 | 31.2 | 3.1 |
| Watch party | 1.0% | 17 | 150 | 94 | 230 | 3.5 | 32.3 | 13.0 |
| Weak headset | 0 | 7 | 83 | 6 | 133 | 4.3 | 32.1 | 16.8 |

Each fault costs the viewers that it affects two quality switches, since a few frames have only the base layer.

## Simulated links

`voxcast simulate-gate scenarios/links scenarios/marginal/venues.toml --seed 30001 --seed-count 7`. Every run met every
required criterion. `scenarios/gate_baseline.json` has all cohorts of all files.

| File | Situation | Bad seconds | Switches a minute | Longest freeze, ms |
|---|---|---|---|---|
| `steady` | 5-16 Mbit/s | 0 | 0 | 73 |
| `rate_drop`; `rate_drop_heavy` | 60 to 8 Mbit/s in 200 ms | 0.0%; 0.1% | 14; 22 | 92; 103 |
| `loss_and_jitter` | Up to 5% loss, or 120 ms of jitter | 0.3% | 11 | 95 |
| `lossy_backbones` | Loss between regions | 0.0% | 21 | 87 |
| `unsteady_links` | Varying links | 0.4% | 12 | 154 |
| `difficult_paths` | Unusual paths, and lost feedback | 3.5% | 9 | 1,546 |
| `shared_link`; `shared_link_churn` | Two or four headsets on a link; joining and leaving every 8 s | 0.6%; 1.3% | 12; 67 | 108; 167 |
| `venues` | 40 headsets on 70-100 Mbit/s | 2.3% | 51 | 124 |
| `downloads` | Downloads that fill buffers of up to 560 ms | 11% | 46 | 5,981 |
| `lte_traces` | Four traces, with their outages | 13% | 55 | 34,410 |
| `slow_decoder` | A decoder that slows down, or heavier content | 0.9% | 4 | 164 |

On real processes, one run with 50 headsets on 100 Mbit/s kept at least 21 fps, with **83%** good seconds; simulation gives 98%. Its host
was busy, and the encoder omitted layers from four frames in five.

## Against a sender that knows the future

`delivery_benchmark FILE --seed 8001 --seed-count 10` runs such a sender on a file's links, without the cluster or its faults.

| Situation | Voxcast | That sender |
|---|---|---|
| `links/downloads.toml`, bad seconds | 11.2% (seeds 30001-30007) | 6.6% |
| `marginal/download_near_deadline.toml`, runs in which one of 20 viewers falls under P5's 15 fps | **11 of 30** (seeds 2001-2030) | 4 of 10 |

In the second file, a download on 5-6 Mbit/s fills a buffer of about 300 ms, so its queue passes the frames' deadline until it backs off.

## Simulated failover

| Fault | Scenario | Seeds 1, 2 and 3 |
|---|---|---|
| Relay crash, pause, cut or lack of CPU; a second fault during recovery; failover without etcd | `relay_faults` | 156, 122, 200 |
| Every relay of a region | `region_loss` | 578, 256, 256 |
| Three times the capacity joins, and half of the relays fail twice | `overload` | 100, 267, 111 |
| Every relay at 10% of its egress, then at 40% of its CPU | `starved_relays` | 133, 122, 122 |

```sh
voxcast simulate scenarios/NAME.toml --scale cores_8 --coarse-content --seed N
```

Every criterion of these runs holds. When 190 of 200 relays lose power at once (`benchmarks/cluster/last_relays.toml`), the last of 60 viewers
plays again after 1.5 to 2.0 s on nine seeds. A larger audience has a longer tail, since each viewer tries the relays in a random order.
A browser's handshake takes five round trips: in a model of that outage, half of the browsers return within 0.9 s, and 90% within 2.8 s.

## Joining during an outage

400 viewers join while the busiest 5 of 20 relays lose power. Each has the [16 addresses](../docs/deployment.md#the-shows-address) of a DNS answer.

| Engine | Seeds | Slowest answer to a join |
|---|---|---|
| `loadtest`, on 8 cores of an AMD EPYC virtual machine | 1 to 8 | 502 to 590 ms |
| `simulate --coarse-content` | 1 to 40 | 484 to 628 ms |

```sh
voxcast loadtest benchmarks/cluster/join_during_outage.toml --seed N
```

## Fusion and encoding

Commit `845fafa` on a 32-core AMD EPYC (family 25), with the rows running at once on separate virtual cores. Each cell is the median of
three runs, with the worst in parentheses. Latencies run from the last image's arrival. Times are in milliseconds, and **bold** marks a missed target.

| Scene | Cores | Base layer, p50 | Last layer, p50 | Last layer, p99 | Its target | CPU per frame |
|---|---|---|---|---|---|---|
| `dance` | 4 | 7.4 (7.6) | 22.0 (22.6) | **33.5** (37.0) | 15 | 45 (49) |
| `trio` | 4 | 11.6 (12.6) | 23.7 (24.4) | 34.5 (34.7) | | 64 (64) |
| `trio` | 8 | 11.0 (12.1) | 21.6 (23.7) | **30.8** (35.2) | 15 | 62 (69) |
| `choir` | 16 | 17.4 (18.0) | 33.6 (34.6) | **49.7** (53.7) | 25 | 228 (231) |

Every run completes 30 frames a second with every layer. A larger frame has [fewer delta forms](../docs/capture.md#overload), so `trio` costs little more than `dance`.
Fusion takes about 7 ms of the CPU time for `dance`, 15 ms for `trio` and 54 ms for `choir`.

Eight cores are only **1.1** times as fast as four for `trio`, against a target of 1.5. [Overload](../docs/performance/overload.md) has an encoder that lacks CPU.

## Simulated overload

Seeds 1 to 3.

| Fault | Scenario in `scenarios/regression` | Lowest frame rate | Recovery, ms |
|---|---|---|---|
| Sold out; every egress at 0.4, then a crash | `sold_out_starved_failover` | 21.5 | 0 to 650 |
| Sold out; three of four relays crash | `sold_out_last_relay` | 22.5 to 27.5 | 589 to 770 |

```sh
voxcast simulate scenarios/regression/NAME.toml --coarse-content --seed N
```

No viewer was evicted. `sold_out_last_relay` is marginal on its own seed, and has taken 2,061 ms. With every relay at 0.2 of its recent CPU use and seeds 3001 to 3020, `probes_on_starved_relays` keeps P3 and P5.
Real processes reach the CPU limit sooner than simulated ones without a core count, since a handshake costs them far more than its packets.
