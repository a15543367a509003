# Figures of release 6c8a6fd

The performance pages of commit `6c8a6fd`, which had bitstream version 1 and the earlier rate control and failover. Their checks were
[less strict](strict-checks.md) than today's. "This version" is that commit, and `baseline` is an earlier tag.
The commands are those of that commit. The [last section](#superseded-figures-of-later-commits) is from later commits.
Current figures are in [docs/performance](../docs/performance/cluster.md).

## Cluster performance

Every figure here is from real processes and, except under Power loss, a valid run of `voxcast loadtest`. The
scenarios are in `benchmarks/cluster/`:

```sh
voxcast loadtest benchmarks/cluster/venue.toml --scale relays_50 --report report.json
```

Unless stated, each column is one run, with the cluster and the load generator on one 32-core virtual machine
(AMD EPYC, Zen 5) whose host has other tenants. Bold values miss their limit or target. Long runs are in
Soak.

### A whole show

`concert.toml` has five kinds of viewer, an encoder power loss, a relay pause, a cellular rate drop and a lost
archive disk. This version and tag `baseline` ran alternately on an otherwise idle 32-core virtual machine (AMD
EPYC, family 25). Lists are in the order of the seeds: 20270108, 20270109 and 20270110. All twelve runs met every
required criterion, and the targets that are not listed.

```sh
taskset -c 0-7 voxcast loadtest benchmarks/cluster/concert.toml --scale cores_8 --seed SEED --report report.json
voxcast loadtest benchmarks/cluster/concert.toml --scale cores_32 --seed SEED --report report.json
```

#### 60 viewers and 4 relays

| `cores_8` | Target | This version | `baseline` |
|---|---|---|---|
| Good seconds | 0.98 | 0.999, 0.997, 0.999 | **0.669, 0.720, 0.725** |
| Good seconds, 5th percentile viewer | 0.90 | 1.00, 0.96, 1.00 | **0.25, 0.09, 0.23** |
| Longest recovery, ms | 2,000 | 0, 0, 0 | 375, 295, 295 |
| Broadband freeze at the encoder fault, ms | 100 | 78, 78, 78 | 78, 78, 78 |
| Broadband freeze at the relay fault, ms | 250 | 78, 67, 78 | 100, 133, 167 |
| Broadband geometry error, mm | 3.5 | 2.8, 2.8, 2.8 | **4.0, 3.6**, 3.3 |
| Broadband luma PSNR, dB | 33 | 36.1, 34.7, 35.9 | 35.4, 34.6, 36.6 |
| Broadband excess age, p99, ms | 150 | **176, 171, 153** | 118, 120, 120 |
| Excess age of all viewers, p99, ms | 250 | 230, 226, 228 | 184, 187, 215 |
| Excess join time, p95, ms | 150 | 15, 34, 25 | 126, 139, 139 |
| Quality switches a minute on broadband and narrow links, p95 | 8 | 4.5, 7.9, 6.5 | **37, 28, 32** |
| Particle recall | 0.5 | 1.00, 1.00, 1.00 | **0.12**, 0.86, 0.86 |
| Archived frames with every layer | 0.99 | 0.998, 0.998, 0.998 | **0.01, 0.00, 0.30** |
| Delivered to viewers, Gbit/s | | 0.41, 0.45, 0.42 | 0.31, 0.40, 0.45 |
| Median cores: encoders, relays, archives, control, rigs | | 1.5, 0.2, 0.1, 0.2, 0.4 | 2.7, 0.3, 0.1, 0.3, 0.4 |
| Median cores: load generator | | 1.2 | 1.3 |

#### 1,200 viewers and 10 relays

| `cores_32` | Target | This version | `baseline` |
|---|---|---|---|
| Good seconds | 0.98 | 0.9986, 0.9991, 0.9996 | **0.144, 0.626, 0.666** |
| Good seconds, 5th percentile viewer | 0.90 | 0.99, 0.99, 1.00 | **0.06, 0.48, 0.00** |
| Longest recovery, ms | 2,000 | 0, 0, 0 | 460, 439, 451 |
| Broadband freeze at the encoder fault, ms | 100 | 78, 78, 78 | 100, 78, 78 |
| Broadband freeze at the relay fault, ms | 250 | 78, 78, 78 | 222, 178, 167 |
| Broadband geometry error, mm | 3.5 | 2.8, 2.8, 2.8 | **8.1, 4.0, 3.6** |
| Broadband luma PSNR, dB | 33 | 36.1, 34.7, 35.9 | **31.9**, 33.6, 35.2 |
| Broadband excess age, p99, ms | 150 | **209, 195, 189** | **224**, 144, 123 |
| Excess age of all viewers, p99, ms | 250 | 236, 234, 233 | 238, 223, 196 |
| Age drift of weak headsets, ms | 34 | **40, 41**, 29 | 15, 17, 11 |
| Excess join time, p95, ms | 150 | 18, 18, 18 | **166, 199**, 146 |
| Quality switches a minute on broadband and narrow links, p95 | 8 | 7.9, 7.4, 7.3 | **38, 24, 18** |
| Particle recall | 0.5 | 1.00, 1.00, 1.00 | **0.11, 0.11, 0.11** |
| Archived frames | 0.999 | 1, 1, 1 | **0.997**, 0.9997, 0.9997 |
| Archived frames with every layer | 0.99 | 0.999, 0.999, 0.999 | **0.00, 0.00, 0.00** |
| Delivered to viewers, Gbit/s | | 8.4, 9.1, 8.7 | 2.4, 6.3, 7.5 |
| Median cores: encoders, relays, archives, control, rigs | | 1.6, 2.8, 0.1, 0.3, 0.4 | 2.8, 3.1, 0.1, 0.4, 0.4 |
| Median cores: load generator | | 7.0 | 7.6 |

The host was busy at first. Over each seed's two runs, the virtual CPUs waited 367, 33 and 20 s for it with this version,
and 832, 247 and 24 s with `baseline`, so the third seed is the fairest comparison. A recovery of 0 means that no freeze over
183 ms followed a fault. Each version ran its own load generator, whose recording and quality scoring differ.

In this version's six runs, audio stayed within 32 ms of the picture at p99, and its longest gap was 60 to 180 ms.

These tables predate a change to the jitter margin and six smaller fixes. With those, one run of each scale on the Zen 5 machine,
not alternated, met every required criterion:

| Seed 20270108 | Target | `cores_8` | `cores_32` |
|---|---|---|---|
| Good seconds | 0.98 | 0.999 | 0.995 |
| Broadband excess age, p99, ms | 150 | 147 | **227** |
| Age drift of weak headsets, ms | 34 | 10 | 16 |
| Quality switches a minute, p95 | 8 | **8.5** | **16** |

### Join storm and faults

In `venue.toml`, 95% of the viewers join within 5 s, most at the same few relays. Then the primary encoder
fails, then the busiest relay and a root relay together, then a tenth of the relays, then all of etcd. There are 40
encoders, and 100 viewers for each relay. Relay egress is capped at 250 Mbit/s, so the audience fills 92% of the admission capacity.

| | 20,000 viewers on 24 machines (`full`, two runs) | 5,000 (`relays_50`) | 10,000 (`relays_100`) |
|---|---|---|---|
| P1, P2, P4; no eviction | Hold | Hold | Hold |
| P3: longest recovery (limit 2,000 ms) | 787; 0 | 458 | 1,797 |
| P5: lowest base-layer rate (limit 15 fps) | 24; 28.5 | 27 | **14.5** |
| Viewers never admitted (limit 0) | 0; 0 | 0 | **1** |
| Slowest answer to a join (target 1,000 ms) | 458; 438 | 952 | **5,099** |
| Longest freeze of earlier viewers in the storm (100 ms) | 67; 78 | 89 | **311** |
| Longest freeze at the encoder fault (100 ms) | **233**; **422** | **111** | **122** |
| At the busiest relay's and the root's (250 ms) | 133; 89 | **289** | **1,567** |
| At that of a tenth of the relays (250 ms) | **256**; 133 | 156 | **1,378** |
| At etcd's (100 ms) | **222**; 67 | 89 | **122** |
| Freezes over 100, 250 and 500 ms | 5,869, 1, 0; 27, 1, 0 | 173, 9, 0 | 8,810, 1,439, 980 |
| Good seconds | 0.55; 0.77 | 0.88 | 0.05 |
| Mean layers of 12; median geometry error | 4.5 and 5.8; 13 and 8 mm | 5.9; 8 mm | 2.0; 31 mm |
| Mbit/s for each viewer | 1.6; 1.9 | 1.9 | 0.8 |
| Mean cores: relays; load generator | Not measured | 6.3; 8.3 | 10.4; 11.9 |

On 24 machines, about 4% of the viewer-seconds had a frame below base quality, in one or two episodes a run. The cause is not known.

**One 32-core machine cannot serve 10,000 sessions and generate them too:** relays lower detail for lack of CPU, and P5
fails. Restricted to 24 cores, a run with 5,000 left 9 viewers unadmitted.

#### Several machines

Each of 20 machines with 8 cores was one region, with 10 relays and 1,000 viewers, so only backbone traffic and
sessions with other regions crossed the real network. Four more had the encoders, archives and etcd. Other tenants
took up to 81 and 42 core-seconds from a machine in the two runs, start-up included. Both predate the change to the jitter margin.

`encoder-3` is the primary. The targets are fixed in advance, so `relay-151` stands for the busiest relay: of the roots with
eight children, it is the first contact of the most viewers. `relay-163` is another such root. They had 88 to 111 viewers each;
the fullest relay had 148. The script injects `power_loss` by stopping the process and killing it at the revert, so unsynced
writes survive. The report's `events` do not name externally injected targets.

### Overload

`sold_out.toml` offers 2.7 times the admission capacity. On one machine, it then takes half of the busiest
relay's CPU for 8 s; on 24 machines, that event was left out. The 24-machine column and the next section were measured on the
previous release.

| | 20,000 offered, 24 machines (`full`) | 5,000 offered (`relays_50`) |
|---|---|---|
| Admitted; evicted | 7,396; 0 | 1,850; 0 |
| Slowest admission or refusal, retries included | 626 ms | 376 ms |
| Lowest base-layer rate | 27 fps | 28.5 fps |
| Longest freeze: of earlier viewers in the storm; of anyone | 89; 122 ms | 78; 100 ms |

### Power loss

Three 2-core virtual machines each ran an archive node and a control node, and a fourth ran a show of 60,000 points. One of the three
lost power, and then all of them, twice, for 2 s each; their disks dropped unsynced writes. They restarted without an operator.
`voxcast replay frames` listed all 3,956 frames that `replay follow` had reported, with the same hashes, and `replay verify` found
three good copies of every segment. A viewer's longest freeze was 50 ms.

### Growth with the number of relays

`relay_tree.toml` has three viewers for each relay, all at full detail.

| Relays | 10 | 50 | 200 |
|---|---|---|---|
| Egress of all encoders, Mbit/s | 62.6 | 60.9, 62.4 | 64.8 |
| Egress of the control nodes, etcd included, Mbit/s | 0.30 | 0.29, 0.33 | 0.39 |
| The same for each node of the cluster, kbit/s | 4.4 | 2.7, 3.0 | 1.5 |
| Cores for each relay | 0.034 | 0.033, 0.031 | 0.042 |

The runs with 10 and 50 relays had 8 cores. Start-up traffic is not counted.

### Eight stages

`festival.toml` has 8 stages of 100,000 points, 20 relays and 400 viewers with a Zipf exponent of 1.5. A tenth of
the viewers switch to the least popular stage.

| | Result |
|---|---|
| Good seconds; archived frames | 0.96; 1.0 |
| Lowest base-layer rate | 28.5 fps |
| Egress of encoders; of relays to viewers; to other nodes | 0.58; 2.4; 1.0 Gbit/s |
| Cores: encoders, relays, archives, control, rigs | 8.1, 3.5, 0.5, 0.7, 2.0 |

On 16 cores it gives little more than the base layer, at 20 fps or more, and archives **0.946** of the frames (limit 0.95).

## Capture pipeline performance

From rig images to encoded layers: the production classes in one real process, without a network.
Scenes have 12 rigs, 300,000 samples and 2.5 mm of depth noise. `trio` is three dancers under moving
spotlights, and `confetti` is a spinning skirt with 5% particles. `crowd` is eight dancers with 990,000 samples, and
`finale` is two skirts with 40% particles.

### Size and error

```
pipeline_benchmark rate --seed 7 --frames 30 --json > baseline.json   # at the tag `baseline`
pipeline_benchmark rate --seed 7 --frames 30 --baseline baseline.json
```

| All layers, per frame | static | sway | walk | dance | trio | confetti |
|---|---|---|---|---|---|---|
| Points | 107,000 | 106,000 | 106,000 | 105,000 | 305,000 | 145,000 |
| Key forms, KB | 28.9 | 28.7 | 27.8 | 28.9 | 77.6 | 53.3 |
| Delta chain, KB | 10.7 | 19.1 | 26.5 | 25.4 | 71.9 | 52.8 |
| Saving against the key forms | 63% | 33% | 5% | 12% | 7% | 1% |
| Target saving | 50% | 50% | 25% | 25% | | |
| Baseline's delta chain, KB | 68.9 | 70.6 | 74.9 | 73.7 | 160.3 | 148.5 |
| Bytes against the baseline (target 0.5) | 0.16 | 0.27 | 0.35 | 0.34 | 0.45 | 0.36 |
| Error from the noise-free scene, mm | 4.73 | 2.19 | 2.19 | 2.19 | 2.25 | 2.19 |
| The baseline's | 2.70 | 2.68 | 2.72 | 2.67 | 2.92 | 2.55 |
| Luma against the noise-free scene, dB | 36.2 | 36.3 | 36.2 | 36.1 | 36.2 | 36.8 |
| The baseline's | 36.4 | 35.9 | 35.9 | 35.7 | 36.0 | 35.5 |
| Error from the rig samples, mm (target 3.5) | 2.78 | 2.80 | 2.80 | 2.77 | 2.85 | 2.74 |
| Luma against the rig samples, dB (target 33) | 35.8 | 35.7 | 35.6 | 36.0 | 36.4 | 36.0 |
| Particle recall (target 0.5) | | | | | | 0.99 |

The byte ratio of `static` is not at equal error, so the benchmark prints `nan` for it. It has 0.2 dB
less luma, and its RMS error is probably one distant outlier voxel, which fusion lets through
in about one frame of 100. Luma depends on the clothes: with the bold stripes of seed 1 it is 33.5 to
35.6 dB against the rig samples.

### Time

```
taskset -c 0-3 pipeline_benchmark speed --seed 7 --scenes dance trio --frames 200 [--layers 1]
taskset -c 0-7 pipeline_benchmark speed --seed 7 --scenes dance trio --frames 200 --threads 8 [--points 1000000]
taskset -c 0-7 pipeline_benchmark speed --seed 7 --scenes crowd finale --frames 200 --threads 8
```

Measured on a 32-core AMD EPYC (family 25) virtual machine, with the rows running at once on
separate cores. Each cell is the median of three runs, with the worst run in parentheses.
Latencies run from the last image's arrival. Times are in milliseconds.

| Workload | Cores | Base layer, p50 | Last layer, p50 | Last layer, p99 | CPU per frame |
|---|---|---|---|---|---|
| Target | 4 | 5 | | 15 | 40 |
| `dance` | 4 | **9.1** (10.1) | 14.3 (14.6) | **22.1** (22.7) | 23 (23) |
| `trio` | 4 | **13.0** (13.1) | 21.2 (21.2) | **32.3** (33.9) | **50** (56) |
| `dance` | 8 | 6.9 (7.9) | 11.4 (13.3) | 18.9 (22.3) | 25 (28) |
| `trio` | 8 | 12.6 (13.9) | 22.1 (23.7) | 34.7 (34.8) | 53 (58) |
| `dance`, 1,000,000 samples | 8 | 11.1 (11.4) | 16.3 (16.3) | 24.7 (26.3) | 40 (40) |
| `trio`, 1,000,000 samples | 8 | 14.1 (14.3) | 22.1 (23.1) | 32.9 (33.4) | 70 (76) |
| `crowd` | 8 | 16.5 (16.8) | 30.1 (30.4) | 52.6 (56.4) | 139 (143) |
| `finale` | 8 | 18.7 (19.7) | 25.9 (27.7) | 35.4 (37.4) | 65 (77) |
| `dance`, base layer only | 4 | 3.1 (3.1) | | 4.8 (5.5) | 4.2 (4.3) |

Bold figures miss their targets. Every row completes 30 frames a second.

Fusion takes 11 ms of the CPU time for `dance` and 22 ms for `trio`. It reduces samples to a thin
surface, so the voxel count follows the surface area: `crowd` has about 925,000.

### Overload

```
voxcast loadtest scenarios/encoder_overload.toml --scale cores_8 --report report.json
```

Real processes on four cores of the same machine, seeds 81 to 83. Every encoder is limited to a share of its recent CPU
time for 7 s; the rows after the first are variations of that file, and `scenarios/regression/starved_standby.toml` has the crash.
In rows marked *, the harness declared one of the three runs invalid for its own scheduling delay.

| Variation | Share | Recovery, ms (P3: 2,000) | Base layer, fps (P5: 15) |
|---|---|---|---|
| None * | 0.2 | 668-721 | 28.5-29.5 |
| One encoder | 0.2 | 634-734 | 28.5-29 |
| 1,000,000 samples * | 0.2 | 778-1,146 | 27.5-29.5 |
| The primary crashes after 1 s * | 0.5 | 0-501 | 27.5-29.5 |
| The same * | 0.3 | 0-723 | 26-29.5 |
| The same | 0.2 | 656-701 | 28-29 |
| The same | 0.15 | 635-934 | 19.5-26 |
| The same | 0.1 | 1,935-**2,285** | **9**-15 |

At 0.1 the standby has about 0.03 cores, less than reading 12 sockets and encoding 15 base layers a second take. On a
busy machine, 0.15 failed one run of three.

### Heavy scenes

```
taskset -c 0-7 voxcast loadtest tests/promises/scenarios/hard_content.toml --scale cores_8 --report report.json
```

With the whole cluster on eight cores of that machine, 74% of the seconds are good in each of two valid runs, which
**misses** the scenario's 90%. A third run, invalid for the harness's delay, had 70%. The base layer keeps at least 18 fps.
The encoder lacks the CPU time for all layers of five dancers, eight dancers and 40% confetti.

### Rigs

Rendering all 12 images takes 14 ms of CPU for `dance` and 22 ms for `trio`.

## Commands and clients

Real processes over loopback, on 16 of the 32 virtual cores of an AMD EPYC. Each cell is the range of three runs of
`benchmarks/commands/time_commands.py`, after `make test-tools`.

| Input | Samples per frame | Relays | Recording | PLY sequence |
|---|---|---|---|---|
| Small | 60,000 | 3 | 6 s | 30 frames |
| Large | 600,000 | 30 | 60 s | 300 frames |

### Command line

The cluster keeps running on the same cores, except during `encode` and `decode`.

| Milliseconds | Small | Large |
|---|---|---|
| `--version` | 12-16 | 15-17 |
| `init` | 118-197 | 248-273 |
| `up`, until it prints the viewer's link | 1,869-3,184 | 2,465-2,698 |
| `ticket` | 16-24 | 24-25 |
| `status` | 117-155 | 227-255 |
| `stage hold` or `stage live`, confirmed by every node | 249-438 | 373-565 |
| `replay list` | 95-109 | 84-96 |
| `replay frames` | 83-109 | 147-176 |
| `replay verify` | 387-482 | 1,968-2,249 |
| `replay export` of the recording to .vxc | 132-163 | 492-578 |
| `replay export` of its last two frames (a seek) | 211-368 | 258-461 |
| `replay export` of the PLY sequence | 189-321 | 471-1,022 |
| `encode` of one binary PLY file | 38-60 | 40-111 |
| `encode` of one ASCII PLY file | 69-132 | 74-187 |
| `encode` of the sequence | 367-538 | 599-1,592 |
| `decode` of one frame | 31-43 | 25-51 |
| `decode` of the sequence | 143-224 | 341-989 |

### Viewers

| | Small | Large |
|---|---|---|
| `watch`, connect to first frame, in 10 ms ticks | 20-21 ms | 20-30 ms |
| Browser, navigation to first frame, empty cache | 171-340 ms | 321-370 ms |
| C API `get_frame`, p99 (target 50 µs) | 7-11 µs | 8-10 µs |
| C API `pull_audio` of 10 ms, p99 (target 50 µs) | 22-38 µs | **54-155 µs** |

The browser is headless Chromium at 560x480, whose software rendering competes with the decoder for CPU. No GPU was
measured. The page downloads 0.9 MB before its first frame.

The C API is timed for 3 s, so a p99 is about the third slowest call, and includes any wait for a CPU. For longer runs, the
other calls and their allocation counts, run this in `voxcast-data/credentials`:

```sh
../../build/release/bin/sdk_benchmark 127.0.0.1:7400 ca.crt demo.ticket --duration 10
```

## Audience performance

Figures are simulated unless stated, so they do not depend on the machine. They use seeds 301-310, which,
except in `downloads.toml` and `slow_decoder.toml`, were not used for tuning.
Scenarios defines the metrics. **Bold** marks a missed target.

### The concert

```sh
voxcast simulate benchmarks/cluster/concert.toml --scale cores_8 --seed N
```

Every run met every required criterion. Cluster has the concert on real processes, and
Simulation has it with 20,000 viewers.

| Metric, 60 viewers | Target | Range over the seeds | Seeds that miss |
|---|---|---|---|
| Good-second fraction | 0.98 | 0.9987-1 (mean 0.9993) | |
| 5th percentile viewer | 0.90 | 0.98-1 | |
| Excess age p99, broadband, ms | 150 | 104-117 | |
| Excess age p99, ms | 250 | 214-217 | |
| Excess join p95, ms | 150 | 2-65 | |
| Geometry error, broadband, mm | 3.5 | 2.8 | |
| Luma PSNR, broadband, dB | 33 | 34.9-37.0 | |
| Quality switches a minute, p95 | 8 | 5.6-**13.4** | 8 |
| Freeze at the encoder fault, ms | 100 | 78 | |
| Freeze at the relay fault, ms | 250 | 67-89 | |
| Freeze at the rate drop, ms | 300 | 67-156 | |
| Age drift, weak headsets, ms | 34 | 10-23 | |
| Archived frames | 0.999 | 1 | |
| Archived with every layer | 0.99 | 0.998-0.999 | |
| Particle recall | 0.5 | 0.99 or more | |
| Keyframe requests | 0 | 0 | |

Each fault costs the viewers that it affects two quality switches, since a few frames have only the base layer.

### Links

`delivery_benchmark benchmarks/cluster/concert.toml scenarios/links/*.toml --seed 301 --seed-count 10`
runs the sender, receiver, playout buffer and display gate, without the cluster or its faults. For
each cohort it prints the good-second fraction (pooled, then the worst seed), the worst seed's lowest
frame rate, longest freeze, excess age and switches, and the mean rate, use of the fair share, and layers.
A fraction below is the pooled good-second fraction.

| Situation | Target | Measured |
|---|---|---|
| 60 to 8 Mbit/s: once, repeated, at a cut | Freeze 300 ms; detail back in 1 s | 89 ms; met |
| The same with a scene that needs over 40 Mbit/s | Freeze 500 ms; detail back in 1 s | 433 ms; met |
| Steady link of 5-16 Mbit/s | 75% used; 2 switches a minute | 82%; **2.9** at p95 on the slower links in the worst seed, 0 on the others |
| 5% loss in bursts of 1, 4 and 10 packets | 0.90 | 1.000, 0.998, 0.960. With bursts of 10, one seed has **14 fps** for 2 s |
| 3% bursty loss at a round trip of 80-140 ms | 0.90 | 0.997 (worst seed 0.990). Single frames lose detail: up to 920 switches a minute |
| Jitter of 15 ms at p50 and 120 ms at p99 | 0.90 | 0.996 |
| Policer with a small or a large bucket; shallow buffer | Base layer continues | Met; 0.997, 0.987 and 0.944 |
| Round-trip step, thin uplink, reordering | Base layer continues; no standing queue | Met; 0.998 or more |
| Feedback lost for 5 s | The same | Met; longest freeze 89 ms |
| Two or four headsets on one link | Rates within 2x | 1.3x; 1.000 and 0.999 |
| The same, joining and leaving every 8 s | The same | **3.2x** and **2.3x**; 0.948 and 0.946; at least 27 fps |
| One or four downloads beside a headset | Base layer continues | Met; 0.979 and 0.987 |
| One download on 5-10 Mbit/s; one or three on 15-30 | 0.85 | **0.813**; 0.906 and 0.941; at least 20 fps |
| Three downloads that fill a buffer of 560 ms | | 0.779; freezes of up to 7.1 s |
| Decoder 4x slower, or heavier content | 27 fps within 300 ms | Met; longest freeze 122 ms |
| | Age drift 34 ms | **44 ms** in 2 seeds, with content that stays 3x heavier |
| First frame after an LTE outage's backlog | 300 ms | Up to **1,399 ms** |

Beside a download on 5-6 Mbit/s, with a buffer of about 300 ms and 40 ms from the stage, 9 of 200 runs fell below
**15 fps**: the download's queue stayed at the frames' deadline. On real processes, `downloads.toml` **fails** that required
criterion in one of two runs, with 13 fps.

### Harder scenarios

`voxcast simulate tests/promises/scenarios/NAME.toml --seed N`, seeds 301-303. Every required criterion holds.

| Scenario | Target | Measured |
|---|---|---|
| `cellular_handover`, with a fall to 5 Mbit/s at a round trip of 120 ms | Freeze 300 ms | **422-600 ms** |
| `thermal_throttling` | Age drift 34 ms; 0.95 | 20-22 ms; 0.978 |
| `distant_region`, which loses its relays 120 ms from the stage | 0.95 | **0.918-0.921** |

Over WebSocket, on real processes and the kernel's TCP, five drops from 60 to 8 Mbit/s froze `voxcast watch` for at
most 120 ms (target 600): `benchmarks/delivery/websocket_rate_drop.py --recording RGBD_DIRECTORY`. That is one run on
a busy 8-core machine, with at most 13 Mbit/s flowing, and predates the current rate control.
A browser was not measured.

### Against a sender that knows the future

The same command with `--sender oracle`. The oracle scores 1.000 on the concert's links, and Voxcast 0.9989-1 by cohort.

| LTE trace | Voxcast | Oracle | Ratio (target 0.90) |
|---|---|---|---|
| Verizon downlink | 0.866 | 0.942 | 0.92 |
| AT&T downlink | 0.877 | 0.934 | 0.94 |
| T-Mobile uplink | 0.981 | 0.988 | 0.99 |
| Verizon uplink | 0.815 | 0.903 | 0.90 |

### View-dependent detail

One seed: `delivery_benchmark benchmarks/delivery/head_turns.toml --seed 301`, with and without
`--head-turns`. A viewer 1.5 m from three performers turns every 2 s. Its pose lowers the rate from 16.2 to
13.1 Mbit/s. After a turn, the view has full detail again in 136 ms at the median and 191 ms at worst. The
good-second metric scores the whole stage, so it does not apply to such a viewer.

## Simulated figures

Everything here is **simulated**, except the column marked as real processes. Each figure is one run. Times are from 8 cores of a
32-core AMD EPYC VM, with other jobs on its other cores. ../simulator.md says what is modeled, and
soak.md has the long runs.

### Full scale

`voxcast simulate benchmarks/cluster/concert.toml --scale full --threads 8`: 40 encoders, 200 relays and 20,000 viewers for 60 s.

| Figure | Value | Goal |
|---|---|---|
| Time on 8 cores; peak memory | 343 s; 4.6 GiB | 600 s; 24 GiB |
| Packets | 0.98 billion | |
| Required criteria | All 9 pass | |
| Good seconds; 5th-percentile viewer | 0.999; 1.0 | 0.98; 0.90 |
| Longest recovery | 454 ms | 2,000 |
| Longest freeze of any viewer | 256 ms | |
| Longest broadband freeze when the encoder fails; when 10 relays pause | 78 ms; 133 ms | 100; 250 |
| Broadband excess age, p99 | 124 ms | 150 |
| Excess join time, p95 | 49 ms | 150 |
| Quality switches a minute, p95, worse of broadband and narrow links | 12.1 | 8, missed |
| Largest age drift of a weak headset | 35 ms | 34, missed |
| Slowest answer to a join | 3.9 s | 1, missed |

Run time grows with the packet count, so a show with a higher bitrate takes longer. The slowest joins are of viewers
whose three contact addresses all belong to the paused relays.

### Agreement with real processes

`benchmarks/cluster/concert.toml --scale cores_8`, with `simulate` and with `loadtest` on 8 cores.

| Metric | Simulated | Real processes |
|---|---|---|
| Invalid, reordered and late frames; archive mismatches; evictions | 0 | 0 |
| `good_second_fraction` | 0.9990 | 0.9981 |
| `recovery_max_ms` | 0 | 0 |
| `freeze_max_ms`; freezes over 100 ms | 89; 0 | 89; 0 |
| `base_layer_fps_min` | 28.5 | 28.5 |
| `excess_age_p99_ms` | 215 | 227 |
| `excess_age_p99_ms`, broadband | 112 | 143 |
| `excess_join_p95_ms` | 7 | 15 |
| `geometry_error_p50_mm` | 2.80 | 2.81 |
| `luma_psnr_p50_db` | 36.2 | 36.0 |
| Mbit/s for each viewer | 8.2 | 7.9 |
| `archived_frame_fraction`; `archived_complete_fraction` | 1; 0.999 | 1; 0.998 |

The simulator is slightly optimistic, most of all for broadband age: its encoders and decoders never wait for a CPU. On a
host that is short of CPU, real results are worse. A quiet host narrows the gap (cluster.md).
Read a simulated figure as what the network and protocol allow.

### Generated scenarios

`voxcast simulate-random --seed 140000 --count 5000 --threads 24` takes 5 minutes on 24 cores. **One seed fails** P3's limit of 2,000 ms:
144288, with 2,289 ms. Two viewers share a link of about 5 Mbit/s with a 4 MiB buffer. Its rate falls 1.2 s after a relay's crash, and
they freeze for up to 847 ms.

### Scaling of the relay tree

`voxcast simulate scenarios/relay_scaling.toml --scale NAME`, with 40 encoders and five viewers for each relay. Control traffic
is the datagrams other than media and its feedback that the busiest node sends to nodes; membership polls are not included.

| Scale | All encoders' egress, Mbit/s | Encoder control, kbit/s | Relay control, kbit/s |
|---|---|---|---|
| `relays_10` | 62.0 | 18 | 8 |
| `relays_50` | 62.0 | 18 | 15 |
| `relays_100` | 62.0 | 18 | 18 |
| `relays_200` | 62.0 | 18 | 18 |
| `stages_8` (200 relays, Zipf exponent 1.5) | 456.4 | 20 | 72 |

With eight stages, relays hold 1,171 of the 1,600 possible subscriptions, and none without a viewer, a standby session or a
child. Every run meets its required criteria.

## Failover

The longest freeze of any broadband viewer, in milliseconds, from one run of each scenario with its own seed.

| Fault | Scenario | Target | Real processes | Simulated | Simulated, 20,000 viewers |
|---|---|---|---|---|---|
| Encoder crash, pause, one-way cut, cut from the rigs; failover without etcd | `encoder_faults` | 100 | 78 | 78 | 100 |
| Relay crash, pause or cut; failover without etcd | `relay_faults` | 250 | 100 | 100 | 244 |
| A relay at 10% of its CPU; a second relay fault during recovery | `relay_faults` | 1,000 | 145 | 145 | 256 |
| Every relay of a region | `region_loss` | 1,000 | 233 | 256 | 589 |
| Three times the capacity joins | `overload` | 100 | 67 | 78 | 89 |
| Every relay at 10% of its egress, then at 40% of its CPU | `starved_relays` | 400 | 100 | 89 | 300 |

```sh
voxcast loadtest scenarios/NAME.toml --scale cores_8                   # Real: 8 cores of a shared 32-core VM
voxcast simulate scenarios/NAME.toml --scale cores_8 --coarse-content
voxcast simulate scenarios/NAME.toml --scale full --coarse-content     # 40 encoders, 200 relays
```

The 244 ms is from a crash of the 20 busiest relays 2 to 4 s after the viewers joined, before they had measured their links'
jitter. The margin is thin: a viewer that loses its nearby standby too, and then a packet, may exceed 250 ms on another seed.
A viewer whose relay and both standbys are all cut off from the backbone freezes for
about 530 ms (simulated).

### Required criteria

| Runs | Scenarios in `scenarios/` | Required criteria |
|---|---|---|
| `loadtest` at `cores_8` | All 16 | Hold |
| `simulate` at `cores_8` | The 14 other than `soak` and `relay_scaling` | Hold |
| `simulate` at `full` | The 11 that have this scale, and `relay_scaling` at `stages_8` | Hold |

With 20,000 viewers, the longest recovery is 1.06 s, in `overload`, where 100 relays of a sold-out cluster fail at once. The lowest base
frame rate is 23 a second, in `starved_relays`. simulation.md has the results of generated scenarios, and
overload.md those of harsher starvation.

One combination can still exceed P3's 2 s: a region loses its encoders as a link of four viewers drops to 8 Mbit/s. One of 100 seeds does,
with 2,149 ms (`simulate scenarios/regression/redundant_trials_fill_link.toml --coarse-content --seed 1192`). Its viewers
fail over within 0.8 s, and the link's queue freezes them again for about 300 ms.

### Missed targets

Simulated, with 20,000 viewers:

| Scenario | Target | Measured |
|---|---|---|
| `overload` | Every join answered within 1 s | 1,068 ms |
| `weak_headset` | Age drift of at most 34 ms | 34.8 ms |

A new viewer gets no answer while every relay address that it was given is down.

### Rolling restart

With SIGTERM sent in turn to 3 rigs, 2 encoders, 3 relays and 3 archive nodes, one viewer's longest freeze was 60, 73 and **101** ms
in three runs; the target is 100 ms. These were real processes on an 8-core machine with a load average of 16, with 20,000 points and
the viewer on loopback. `python3 -m pytest -s tests/system/test_drain.py` prints the figure as `freeze_max_ms`.

## Overload

How far relays can be starved before P3 (recovery within 2,000 ms) or P5 (15 frames a second for every viewer) fails.
protocol.md describes the mechanisms. Real processes ran on five to eight cores of a shared 32-core machine.

### Egress

A sold-out show of three dancers has 48 viewers on four relays of 30 Mbit/s, and 72 more waiting. The scenarios are
`sold_out_starved_failover.toml` and `sold_out_last_relay.toml` in `scenarios/regression/`, with that audience, 26 s long, and with
30% of the viewers on narrow or mobile links. Run them with `voxcast simulate FILE --coarse-content --seed N` or `voxcast loadtest FILE --seed N`.

| Fault | Mbit/s for each viewer | Runs | Lowest frame rate | Recovery, ms |
|---|---|---|---|---|
| Every egress at 0.6, then a crash | 1.13 | 8 simulated | 24 to 28 | 1,041 to 1,652 |
| At 0.5 | 0.94 | 8 simulated | 20.5 to 27.5 | 1,116 to 1,610 |
| At 0.4 | 0.75 | 8 simulated | 20 to 23.5 | 996 to 1,614 |
| | | 2 on real processes | 23 to 25 | 1,248 to 1,619 |
| At 0.3; **three runs fail** | 0.56 | 8 simulated | **14** to 16.5 | 1,041 to **2,148** |
| Three of four relays crash | 0.63 | 8 simulated | 20 to 22.5 | 588 to 883 |
| | | 2 on real processes | 20.5 to 22 | 630 to 781 |

No viewer was evicted. Audio and 15 of these base layers a second take 0.39 Mbit/s; with a base layer at its cap, they take 0.62.

### CPU

`voxcast loadtest` of `scenarios/starved_relays.toml` at `cores_8`, with one event: every relay at 0.2 of its recent CPU use for 7 s.

| Runs on real processes | Lowest frame rate | Recovery, ms | Longest broadband freeze, ms |
|---|---|---|---|
| 9, of which **one fails P3** | 17 to 19 | 889 to **2,102** | 322 to 1,222 |

The base layer alone takes most of that CPU. Other load on the machine removes the margin: one run at 0.25 on a busy 8-core machine
recovered in **2,076** ms.

## Relay performance

Real processes over loopback, on a 32-core AMD EPYC virtual machine. Cells give the
median and range of three runs, alternating with the `baseline` tag. **Bold** marks a missed target.

`fanout_benchmark` sends the same frames through each system and compares every delivered byte with
the source. A rate is verified payload divided by the sending process's CPU time, kernel included.
The relay runs as in production: an encoder node feeds it, and viewers join with tickets over
DTLS-SRTP and send feedback. The roofline is a bare loop that only encrypts and sends with GSO.

On loopback the sender also pays for the receivers' IP input and wakeups and, without GRO, for
cutting each GSO buffer into packets. No physical network card was measured. All viewers get the
same units, so they share each serialized block; viewers with different units cost one more copy each.

### One thread

`build/release/bin/fanout_benchmark`: 100 viewers at 20 Mbit/s.

| Sender | Gbit/s per core | At `baseline` |
|---|---|---|
| Voxcast, receivers with UDP GRO | 7.7 (7.6-8.2) | 5.6 (4.9-6.3) |
| Roofline, with GRO | 10.4 (10.0-11.1) | |
| nats-server 2.9 with TLS, one message per frame | 3.8 (3.7-4.0) | |
| Voxcast, without GRO | 4.3 (4.0-4.3) | 3.4 (2.9-3.5) |
| Roofline, without GRO | 5.1 (5.0-5.4) | |
| SRT 1.5 with AES; 20 viewers, which fill a core | 0.41 (0.36-0.43) | |

| Ratio within one run | Target | Three runs |
|---|---|---|
| To nats-server, with GRO | 2 | **1.91**, 2.21, **1.97** |
| To SRT, without GRO | 6 | 9.3, 10.3, 11.9 |
| To the roofline, with GRO | 75% | **74%**, **74%**, 76% |
| To the roofline, without GRO | 75% | 75%, 84%, 87% |

With `--systems voxcast_gro --mbps 2 --seconds 3`, the 100 viewers take 0.069 cores (0.067-0.071), or 23 µs for each
viewer's frame. The baseline takes 0.111 (0.110-0.124).

### 1,000 viewers at 20 Mbit/s

```sh
build/release/bin/fanout_benchmark --systems voxcast_gro,voxcast --viewers 1000 --threads 6 --receiver-threads 16 --seconds 3
```

The base-layer delay runs from the encoder's publication to the viewer's process, so it is an upper
bound on the residence time in the relay. Memory is the relay's growth divided by the viewer count.

| Case | Delivered Gbit/s | Cores used | Base-layer delay, p99 in ms | Memory per session |
|---|---|---|---|---|
| Target | 20 | 6 | 5 | 128 KiB |
| With GRO | 20, every frame complete | 3.0-3.2 | 4.8, **5.1**, 4.7 | 44-46 KiB |
| Without GRO | **12.9-14.0**; the relay lowers detail | 4.1-4.2 | 4.0, 4.3, 4.7 | 54-58 KiB |

A relay adds a layer only while its thread is under 70% busy. Without GRO, 20 Gbit/s would take about 6.2 cores.

### Scaling

The same command with GRO, and 160 viewers and 2 receiver threads for each relay thread. Every frame
arrived complete. From 1 to 8 threads, the cost of a byte rises by 17%.

| `--threads` | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Delivered Gbit/s | 3.2 | 6.4 | 12.8 | 25.6 |
| Gbit/s per core | 7.6 (7.1-8.4) | 7.5 (7.5-7.7) | 7.1 (6.7-7.1) | 6.5 (6.4-6.7) |
| Base-layer delay, p99 in ms | 4.6 (3.3-**5.6**) | **5.5** (5.3-5.9) | 4.5 (4.2-4.9) | 3.8 (3.5-4.2) |

Give a relay one thread (`thread_count`) for each 2 Gbit/s of `egress_mbps`. A thread sustained 2.2 without GRO.

### Joins

`build/release/bin/handshake_benchmark`, with warm caches; the median of three runs.

| CPU time in µs | Measured | Roofline |
|---|---|---|
| Handshake, relay | 240 | 104 |
| Handshake, viewer | 476 | 219 |
| Ticket check | 81 | |

## Long runs

Each figure is one run on 8 cores of a 32-core AMD EPYC VM, with other jobs on its other cores. "Age" is the median, over
viewers and seconds, of the oldest frame on screen in that second.

### Thirty minutes, real processes

`voxcast loadtest benchmarks/cluster/soak.toml --scale cores_8`: 200 viewers, half of whom come and go, and seven events a minute.

| Figure | Value | Goal |
|---|---|---|
| Required criteria | All 10 pass | |
| Good seconds; frames archived | 0.9993; 1.0 | |
| Longest recovery; lowest base-layer rate | 428 ms; 28.5 fps | 2,000; 15 |
| Age of the viewers that stay: first minute, last minute, range of all 30 | 160, 166, 160 to 168 ms | |
| Largest age drift of one such viewer | 14 ms | 34 |
| Largest memory growth of a process | 1.24 (etcd) | 1.5 |

| Largest resident size, MiB | Minute 1 | 10 | 20 | 30 |
|---|---|---|---|---|
| Rig | 21 | 21 | 21 | 21 |
| Encoder | 143 | 143 | 143 | 143 |
| Relay | 23 | 24 | 24 | 24 |
| Archive | 34 | 40 | 38 | 39 |
| Control | 20 | 20 | 20 | 20 |
| etcd | 37 | 41 | 44 | 45 |

etcd does not level off completely: it holds the manifest, which adds about 2.5 MiB for each recorded hour of a stage.

### Three hours, simulated

`voxcast simulate scenarios/soak.toml --scale three_hours --threads 7` takes 21 minutes and 3.8 GiB. Half of its 200 viewers
come and go, and every role has a fault each minute. This run predates the latest changes to delivery and failover.

| Figure | Value | Goal |
|---|---|---|
| Required criteria | All 9 pass | |
| Good seconds; frames archived | 0.9998; 1.0 | |
| Longest recovery; lowest base-layer rate | 653 ms; 28 fps | 2,000; 15 |
| Age of the viewers that stay: first minute, last minute, range of all 180 | 194, 196, 192 to 197 ms | |
| Largest age drift of one such viewer | 41 ms | 34, missed |
| Heap of all nodes and viewers: first and last minute | 34.4 and 42.9 MiB: 1.25 | 1.2, missed |

A 3-minute run has nearly the same drift, since each viewer's playout delay follows its jitter. About two thirds of the heap's
growth is known to be bounded: receive buffers, and the archive nodes' last 1,024 reports.

### Archive

`benchmarks/archive/seek_benchmark.py`, on **real processes**, with synthetic empty segments. A seek is the median of 15 whole
`voxcast replay frames` commands.

| Show | 1 minute | 3 hours |
|---|---|---|
| Seek with `--at` | 61 ms | 56 ms |
| Seek with `--from`, which first finds the show | 101 ms | 104 ms |
| Peak memory of an archive node | 21 MiB | 21 MiB |
| Start of the cluster to the first listing | 0.7 s | 2.3 s |
| The same when the manifest must be rebuilt | 1.8 s | 7.1 s |

## Superseded figures of later commits

These come from real processes on 32 virtual cores, with today's checks. The baseline is `d46c503`.

### The arena with 600 viewers

This version is `dbf6db0`, on an AMD EPYC of family 26. The two runs' steal differs widely.

| `cores_32`, one run each | Target | This version | Baseline |
|---|---|---|---|
| Good seconds | 99.1% | **97.3%** | **97.5%** |
| Good seconds, 5th percentile viewer | 93% | **82%** | **86%** |
| Good seconds, worst cohort other than the LTE trace | 98.5% | **96.8%** | **92.9%** |
| Longest recovery, ms | 2,000 | 1,665 | 1,565 |
| Narrow link: geometry error, mm; luma, dB | 4.5; 31.9 | **4.53; 31.0** | **13.1; 29.7** |
| Weak headset | | 4.5; 31.4 | 7.0; 31.2 |
| Broadband | | 3.9; 31.9 | 3.4; 33.1 |
| Quality switches a minute, p95: broadband; busy Wi-Fi | 4; 15 | **10; 80** | **81; 392** |
| Longest freeze, ms: broadband; four headsets on one link | 100; 350 | **153; 403** | **125; 708** |
| Longest audio gap outside the LTE trace, ms | 150 | **620** | **640** |
| Broadband excess age, p99, ms | 130 | **222** | **201** |
| Age drift of weak headsets, ms | 34 | **71** | **58** |
| Archived frames with every layer | 99.9% | 99.97% | **95.3%** |
| Mean cores: encoders, relays, load generator | | 8.1, 2.4, 6.2 | 3.3, 2.3, 5.4 |
| Steal, s | | 6 | 208 |

This version also misses the 200 ms for a freeze at the cellular rate drop, with **500 ms**. Its standby encoder encodes every layer at this scale.

### Viewers for each relay

There are four relays of four threads. Lists give three runs that alternated with the baseline, with at most 1 s of steal. This version's
first run and the one with 4,800 viewers are from commit `771280f`, and the others from `845fafa`, whose viewers take more detail. All
read feedback every 8 ms instead of 4.

| | Target | 3,600 viewers | 3,600, baseline | 4,800 |
|---|---|---|---|---|
| Good seconds, % | 98 | 98.5, **97.9**, 98.8 | **83.4, 77.3, 80.8** | **92.9** |
| Relay CPU time for each viewer-second, ms | 0.7 of the baseline | **1.24, 1.43, 1.38** | 1.35, 1.46, 1.40 | 1.20 |
| Mean cores of the load generator | | 10.6, 11.3, 11.2 | 9.5, 10.2, 10.3 | 12.4 |
| Delivered to viewers, Gbit/s | | 17.4, 20.1, 20.2 | 19.9, 18.4, 19.1 | 17.5 |
| Broadband, last run: geometry error, mm; luma, dB | 3.5; 33 | 2.9; 36.1 | 2.8; 36.1 | 2.9; 36.0 |
| Narrow link | | 2.9; 36.1 | 3.5; 35.8 | 2.9; 35.8 |
| Weak headset | | 3.8; 35.1 | 3.7; 35.5 | 4.2; 34.1 |

Bad seconds come from the three performers, when relays wait for cores that the load generator holds, and from the relay's pause.
Two of the baseline's runs evicted one viewer, which fails P5.

### Browsers

Eight [headless Chromium viewers](../docs/load-testing.md#browser-viewers), one for each cohort of [the arena](../docs/performance/cluster.md#the-arena), on 32 virtual
cores, at commit `b3741e4` (with 40 native viewers: its change applied to `d2b1be3`).
A list gives the file's seed and seeds 2 and 3, one run each. No GPU was measured.

| | WebRTC (default), 40 native viewers | WebSocket under BBR, 40 | WebRTC, 600 (`cores_32_browsers`) |
|---|---|---|---|
| Good seconds of browsers, % | 90.9, 94.8, 93.7 | 91.0 | 58.2, 77.0, 85.7 |
| Good seconds of native viewers, % | 97.0, 97.0, 96.9 | 97.0 | 72.9, 82.5, 88.7 |
| Browsers without the LTE trace, % | 95.9, 97.0, 97.8 | 94.0 | |
| Native viewers without it, % | 98.2, 98.1, 98.5 | 98.0 | |
| Busy Wi-Fi, the file's seed | 47 of 52 seconds, 15.2 Mbit/s | 43 of 53, 8.0 Mbit/s | |
| Longest recovery that P3 covers, ms (limit: 2,000) | 0, 1,212, 1,279 | 1,184 | 1,983, 1,801, 1,946 |
| Time that the cores waited for their host, s | 3, 4, 3 | 1 | 670, 386, 67 |

Every required criterion holds. Browsers **miss** their target of being within one point of native viewers. The LTE trace, whose outages
freeze any viewer, has one in eight browsers but one in twenty native viewers. With 600 native viewers, the browsers and the encoders
compete for the machine's cores, so that column mostly measures the machine.
