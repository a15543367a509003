# The new target on many machines

Each question was written before its machines were started. `benchmarks/cluster/distribute.py` lays out every run.

## Questions

1. **Does `arena.toml` hold at `full`?** It has never had a valid run with 20,000 viewers and 200 relays, and 32 cores end at about 3,600 viewers. On crowded hosts 0.2.0 scored 46%,
   because stalled relays shed layers for their subtrees. Shedding by lag and the choice of parents by delay were built for that, and tried only against emulated stalls.
2. **What breaks in `world.toml` when regions have many machines?** On one machine a region has at most seven relays, and all clocks are one clock. The same 62 machines answer that
   for 20,000 to 25,000 viewers, with a real time service, before 50,000 need twice as many.
3. **Do tiles encode 3 to 5 million voxels on 40 machines of four cores, and who is last?** One machine has 32 cores for a job of about 60, and its loopback hides the 6 Gbit/s of rig images.
   It takes the 40 encoders, 8 rig hosts, and 11 machines for the relays, viewers and archive.
4. **Does `world.toml` hold at `full`, with 150,000 simulated viewers and CPU charged?** It needs about 50 GB and six core-hours, so it takes one machine of 32 cores that runs nothing else.
5. **Does `world.toml` hold with 50,000 real viewers, and `band.toml` at `full`? Does the arena recover now that a stage leaves a slow encoder?** The world needs 93 audience hosts, at 555 viewers each.
   The other two then reuse 53 of them.
6. **Does the search of all regions end the simulated world's failure of P5?** The failure did not appear at a small size, so it takes question 4's machine again.
7. **What changes when all viewer traffic crosses a network with an MTU of 1,500?** So far viewers shared a machine with their relays, so relays also competed with load generators at real-time priority.
   Such a machine sends a few hundred Mbit/s, which is about 20 viewers, so the number of machines limits the audience.
8. **Do the fixes of question 5's and question 3's findings hold on such hosts?** Neither steal nor cold pages nor 200 relays can be had on one machine.

## Questions 1 and 2: commit 4f768196

53 audience hosts and 6 venue hosts of 8 cores, root hosts of 4, and one time server for chrony with no delay to anyone, like a GPS receiver. One run each, and **both are invalid**:
the hosts delayed the load generators of 29% and 18% of the viewers. Tunnels between machines carry about 2.4 Gbit/s of TCP and 1 Gbit/s of UDP.

| 20,000 viewers | `arena.toml` | `world.toml` |
|---|---|---|
| Steal of the audience hosts: mean; most | 14%; 46% | 11%; 47% |
| Steal of the rig hosts; of the hosts with the assigned encoders | 6% and 51%; 29% and 10% | 6%; 37% |
| Good seconds: all; the valid parts | **28%; 31%** | **54%; 59%** |
| P1, P2, P4, admission, evictions | Hold | Hold |
| P3, ms; P5, fps | **3,187; 0** | **2,153; 0** |
| Relays' frames that had every layer | 36% | 60% |

`world.toml` ran without `cpu_stall`, and its backbone loss was injected after the run had ended, by my mistake. I gave it the quieter rig host of the first run.

| Phase in ms: mean, p99 | Arena | World | Limit |
|---|---|---|---|
| Sensors | 90, 105 | 92, 109 | 90 |
| Rig to encoder | 36, 131 | 15, 77 | 1 |
| Fusion and encoding, of frames that often lacked layers | 22, 120 | 21, 94 | 6 |
| Backbone | 53, 146 | 73, 177 | 19; 48 (the regions' mean delay) |
| Relay | 7, 67 | 10, 67 | 1 |
| Access link | 33, 102 | 24, 73 | 20; 12 |
| Playout margin | 57, 167 | 51, 161 | 0 |
| Decoding and refresh | 16, 42 | 18, 41 | 13 |
| First displayed | 312, 348 | 303, 350 | 150; 171 |
| From publication to half, 90% and all of the relays: the median frame | 62, 96, 195 | 76, 167, 288 | |
| The same for the slowest 1% | 234, 417, 787 | 186, 500, 782 | |
| Audience hosts: computing, kernel, stolen, idle | 18, 22, 14, 47% | 21, 21, 11, 47% | |
| Relay threads: running; waiting for a CPU, in cores | 57; 50 | 62; 71 | |

The last relay was last because it or its parent waited for a CPU, in 74% of the arena's frames. A p99 that spans several phases is their sum.

**The source decided both runs, not the relays.** I had expected the tree. In `world.toml`, both assigned encoders ran on the host with 37% steal, and omitted layers from 80% of their
frames, even at 52,000 points, while 38 encoders were idle. The power loss moved the stage to a quiet one by luck. Once the roots stayed with it, from 34 s, viewers of the quiet hosts near the
stage had 95 to 99% good seconds. A quiet relay no longer inherits its ancestors' steal: hosts with under 10% had the same score at depth 1, 2 and 3.

| Also found | Cause | Change |
|---|---|---|
| Viewers 110 and 140 ms away have 30% and 16%, and 52% and 20% on a quiet host | Held frames pass 400 ms, and half of the frames have only the base layer | See [distant-viewers](distant-viewers.md) |
| 28 relays 140 ms away had no confirmed time | Nine shared each machine, and they polled only each other | Peers at another address come first |
| Seven of the arena's viewers were admitted and never displayed a frame | Not traced. 900 viewers on one machine, with the harness and the relays stalled, did not reproduce it | |

## Question 3

40 encoders of 4 cores, with the scenario's faults; one run each. "3.2 million" is `ensemble.toml` with 9 performers. The tunnel took 0.3 to 0.5 cores of each encoder. **Every run is invalid,** as the last row says.

| | 3.2 million, 823efef6 | 3.2 million, b8b73f4c | 5 million, b8b73f4c |
|---|---|---|---|
| Tiles at four or more moments | 13 to 19 | 13 to 17 | 16 to 27 |
| Last image to last layer of half, 90% and all of a frame's tiles: p50, ms | 26, 101, 161 | 20, 40, 69 | 18, 38, 73 |
| The same: p99 | 151, 274, 364 | 97, 181, 264 | 83, 233, 303 |
| Good seconds | 35% | 83% | 83% |
| View error of the front row, px | 4.4 | 1.95 | 2.6 |
| Archived frames; with every tile and layer | **81%**; 16% | 96%; 25% | 96%; 19% |
| Lowest rate, fps | **0.5** | 26 | **6** |
| Most memory of an encoder that was sampled, MB | 1,075, in a run without faults | 742 | 967 |
| Encoder threads: running; waiting for a CPU, in cores | 35; 34 | 28; 18 | |
| Invalid, because | The recording lacks layers of 35% of the frames | One load generator's delay was 5.6 ms | The recording lacks 10% |

P1 to P3 held in all. The limit is 28 cores of work spread over 160: 6 ms.

**The last tiles of the first run were cold.** A profile of every encoder showed 2 to 3 cores in page faults for up to 0.8 s after each new assignment, since a cloud machine's first access to a page is slow. The planner
took that for a slow encoder, and gave the box to another cold one, endlessly and without any fault. One machine had not shown it. In the later runs an encoder keeps its heap, and its first frames are not judged.
There, 10 to 35% of each tile's frames still lacked layers while 20 encoders were idle.

**A fourth run, of 3.2 million at 66c255bb,** has larger heaps and smaller tiles. It had 16 to 24 tiles, and half, 90% and all were done after 17, 32 and 63 ms (p99: 63, 170 and 220). Two of six audience hosts delayed their load generators by 12 and 17 ms,
at only 4% and 12% steal, which I did not explain. All viewers had **61%** good seconds, a recovery of **2,241 ms** and **8 fps**; the other 234 had 91% and met every required criterion. Two of 40 encoders passed 1 GiB, by 6%.
A tile's p50 is 17 ms and its p99 about 120 on nearly every machine, so the last of 20 is slow in most frames. No spare repeats a slow tile's frame.

## Question 4: commit a749b624

One run of `voxcast simulate world.toml --scale full --threads 32`: 24 minutes, 8.3 core-hours and 52 GB.

| 150,000 simulated viewers, 400 relays | |
|---|---|
| Good seconds: all; from 25 s | 98.5%; 99.3% |
| P1, P2, P4, evictions; P3 | Hold; 748 ms |
| P5 | **One viewer is never admitted. The lowest rate is 6 fps** |
| First displayed, ms: mean, p99; limit | 257, 339; 171 |
| Of that: sensors, encoder, backbone, relay, link, margin, decoding, refresh | 88, 10, 54, 6, 29, 46, 17, 7 |
| From publication to half, 90% and all of the relays: the median frame; the slowest 1% | 47, 145, 205; 67, 173, 341 |
| Why the last relay was last | A fault on its path, 58%; its distance, 42% |

26 viewers have under 17 fps, and 148 wait over 6 s for admission. All that I looked at are far from the stage and join while a third of the relays are down.
They reach a relay of another region first, where their frames are too old, and take 4 to 15 s to find their own.

## Question 5: commit 3657df46

Ten hosts of 8 cores share the 40 encoders; the rigs have 4 or 8 hosts. One run each, on the machines as they came. **All three are invalid,** and all break P3 and P5. The world ran without `cpu_stall`, as the steal allows.
A first start failed before its timeline, since `--part-count` was limited to 1,000.

| | World, 50,000 | Arena, 20,000 | Band, 20,000 |
|---|---|---|---|
| Steal of the audience hosts: median; most | 12%; 52% | 13%; 62% | 9%; 48% |
| Good seconds: all; the valid parts | **36%; 42%** | **68%; 74%** | **19%; 21%** |
| Recovery, ms; lowest fps; evictions | **26,423; 0; 33** | **25,846; 0; 11** | **3,288; 0;** 0 |
| Admitted | **99.7%** | All | All |
| P1, P2, P4 | Hold | Hold | Hold |
| Relays that shed, at the worst of three samples | 142 | 57 | 82 |
| Mean ms: sensors; to the encoder; base layer and any untiled ones | 93; 6; 6 | 88; 6; 5 | 91; 14; 13 |
| Backbone; relay, with the wait for tiles; link | 64; 31; 24 | 41; 39; 39 | 61; 43; 29 |
| Margin; decoding and refresh | 69; 15 | 59; 23 | 54; 19 |
| First displayed: mean, p99; limit | 308, 353; 171 | 299, 348; 150 | 323, 353; about 150 |
| From publication to half, 90% and all of the relays: the median frame | 72, 177, 563 | 49, 82, 248 | 58, 127, 276 |
| The same for the slowest 1% | 504, 655, 985 | 81, 324, 859 | 145, 446, 737 |
| Audience hosts: computing, kernel, stolen, idle, % | 23, 22, 18, 37 | 24, 21, 16, 40 | 30, 24, 13, 33 |
| Relay threads: running; waiting for a CPU, in cores | 103; 106 | 74; 68 | 94; 102 |

The source is no longer the limit of the arena: it moved its detail to faster encoders, and went from 28% to 68%. **What stands in the way now:**

- **Relay threads wait for a CPU as long as they run, beside a third of idle CPU, and then shed.** They share their hosts with load generators at real-time priority, so this layout cannot separate the two.
- **The world lost its detail on all hosts at once,** quiet ones too, from the cut at 18 s until 42 s. Before and after that, quiet hosts near the stage had 89 to 100%. The stage had just moved to tiles, whose blocks viewers never share,
  and five encoders ran its base layer. Those are suspects; I did not trace it.
- **Some viewers are evicted, or freeze for up to 26 s.** Those that displayed almost nothing were concentrated on the most crowded hosts: 37 of the arena's 82 on the one with 62% steal. Neither is traced.

## Question 5, traced

All three suspects of the world's lost detail were wrong, or minor. The statuses and logs of those runs showed:

| Cause | Evidence | Change |
|---|---|---|
| A relay with several threads divided its egress among viewers and standbys | 126 of the 142 relays that shed had a load of exactly 1.0, at 10 to 45% of `egress_mbps` | Standbys get no share |
| Relays of nested regions fell back straight to the encoders | 47 did, so the one tile encoder sent 3 Gbit/s into a tunnel of 1 | They try the enclosing regions first, and a tile encoder serves at most 8 of them |

With only those changes (aef3fdaf), 20,000 viewers of `world.toml` on 53 hosts went from 54% to **86%** good seconds, and 91% in the valid parts. The mean steal was 7%, against 11%, so that is not all their gain.
Quiet hosts of the home region had 99%. P3 still failed (2,272 ms), 3 viewers were evicted, and one was never admitted. **11,400 of the 13,200 seconds without a frame were on one host,** 140 ms away, with only 6% steal.
After the power loss each of its viewers kept 16 to 26 handshakes open, its tunnel dropped 21,606 packets, and its relays' feed stayed late for the rest of the show. [The dialer](dialer.md) has the fix.

## Question 6

A half-size run came first, at a6c2e31f: 75,000 viewers, 200 relays and the first 32 s, in 13 minutes on 8 cores. It met every required criterion, with 97.4% good seconds, 24.5 fps and a recovery of 1,951 ms.
Real viewers then showed that overlapping `too_far` refusals skipped the search. With that fixed, **the whole run met every required criterion** at 38f04866, in 21 minutes on 32 cores.

| 150,000 simulated viewers, 400 relays, CPU charged, one seed | |
|---|---|
| Good seconds: all; from 25 s | 98.7%; 99.4% |
| Recovery, ms; lowest frame rate; switches a minute | 725; 23.5; **30** |
| First displayed, ms: mean, p99; limit | 254, 336; 171 |
| Of that: sensors, encoder, backbone, relay, link, margin, decoding, refresh | 89, 10, 52, 6, 29, 45, 17, 7 |
| From publication to half, 90% and all of the relays: the median frame; the slowest 1% | 44, 142, 193; 110, 161, 259 |
| Why the last relay was last | Its distance, 52%; a fault on its path, 48% |

## Question 7: commit ec29ecc7

Two machines of 2 cores carried 450 Mbit/s of 1,200-byte datagrams without loss, and two of 4 and 8 cores about 700. Beyond 256 machines, the network delays first packets by up to seconds. That allows 120 relays and 125 load generators
of 4 cores, with 60 viewers each. The show is `concert.toml`, since the rigs and both encoders have to share one machine. A trial with 320 viewers had 97.4%. One run, and **it is invalid:** the hosts delayed 22 of the load generators.

| 7,200 viewers | All | The 5,954 of the valid parts |
|---|---|---|
| Good seconds | 98.3% | 99.5% |
| Recovery, ms; lowest frame rate | **2,207; 3** | 387; 24 |
| P1, P2, P4, admission, evictions | Hold | Hold |
| Broadband: geometry error, mm; luma, dB | 2.9; 36.1 | |

The load generators received 346 GB, all through the network. The relays' hosts had 5% median steal and at most 53%; the load generators' 6% and 57%. Every second without a frame was in an invalid part.

| Phase in ms | Mean | p99 | Limit |
|---|---|---|---|
| Sensors, and the rigs' links | 46 | 47 | 45 |
| Fusion and encoding | 13 | 38 | 3 |
| Backbone | 33 | 76 | 16 |
| Relay | 2 | 12 | 1 |
| Access link | 36 | 117 | 18 |
| Playout margin | 43 | 151 | 0 |
| Decoding and refresh | 21 | 39 | 13 |
| First displayed | 194 | 305 | 96 |

The limits are the scenario's mean delays, and the work divided by all cores. Half, 90% and all of the relays had the median frame after 42, 61 and 82 ms, and the slowest 1% after 61, 85 and 218. The last relay waited for a CPU in 49% of the frames,
and was the deepest in 38%. The relays' machines computed for 6% of the time, spent 17% in the kernel and the tunnel, lost 9% to steal, and were idle for 69%.

**Separate machines answered the question that question 5 left.** Relay threads ran on 27 cores and waited for 2.6. Beside the load generators they had waited as long as they ran, so that wait came from the layout.
The MTU itself changed nothing that I could see: no datagram exceeds 1,172 bytes.

## Question 8

### First runs: commit f0c32fee

53 audience hosts of 8 cores, and 40 encoders on machines of 4. Both runs are invalid, and both break P3 and P5, but nobody was evicted or left waiting.

| 20,000 viewers | `arena.toml` | `band.toml` |
|---|---|---|
| Mean steal of the relays' hosts | 2.7% | 3.8% |
| Good seconds: all; the valid parts | **86%; 89%** | **36%; 38%** |
| Recovery, ms; lowest frame rate | **9,383; 0** | **8,833; 0** |

Both failures were the tunnels' 1 Gbit/s, which the relays did not know, since the scenarios give them 10.

- **Three hosts of the arena lost both of their relays,** so 400 viewers each, at 12 Mbit/s, moved into one tunnel with a deep queue. They had no picture until their relays returned, and 10,100 of the 12,100 seconds without a frame were theirs.
  The simulator shows the same with 40 viewers whose link falls from 800 to 45 Mbit/s, with a buffer of 32 MiB, as 70% of the relays fail: 3.6 to 9 s on six seeds. Their new sessions take the queue for the path.
  Counting every round trip beyond 100 ms as the downlink's only lowered the mean longest freeze from 6.7 to 5.9 s, so it was not kept. This is [T24-1](bugs/deep-buffer-near-base-rate.md), and it is open.
- **The band's root and inner hosts each forwarded six streams of tiles,** and their tunnels dropped up to 22% of the packets.

Quiet hosts of the arena had 98%, except for 2 to 4 s after a tile encoder's loss and after each cut that changed the tiles.
The last runs therefore have another layout, and **are not comparable as a measure of the code:** 48 hosts, so that each has at least three relays; two root hosts in each region; and two subregions for each host of the band.

### Last runs: commit c103cf8f

One set of machines, as they came, and one run each. **All four are invalid, and all break P5; the first three break P3 too.** P1, P2 and P4 hold. A first start of the world failed before its timeline, since my command reached the hosts too late.
The world has its `cpu_stall` this time, since the median steal was under 10%, and by my mistake its `coast` was 45 ms away instead of 35. The host of its first three rigs had 40% steal.

| | World, 50,000 | Arena, 20,000 | Band, 20,000 | Ensemble, 5 million |
|---|---|---|---|---|
| Audience hosts of 8 cores; delayed load generators | 140; 16 | 48; 11 | 48; 41 | 6; 1 |
| Their steal: median; most | 3%; 47% | 1%; 41% | 2%; 43% | |
| Good seconds: all; the valid parts | **49%; 51%** | **81%; 85%** | **30%; 33%** | **66%; 67%** |
| Recovery, ms; lowest fps; evictions | **15,834; 0; 13** | **4,849; 0;** 0 | **3,240; 0;** 0 | 0; **3.5;** 0 |
| Admitted | **99.87%** | All | All | All |
| Mean ms: sensors; to the encoder; base layer and any untiled ones | 92; 10; 5 | 89; 4; 8 | 91; 5; 9 | 90; 16; 17 |
| Backbone; relay, with the wait for tiles; link | 77; 40; 28 | 47; 36; 37 | 39; 32; 25 | 21; 41; 32 |
| Margin; decoding and refresh | 49; 17 | 56; 25 | 75; 18 | 82; 23 |
| First displayed: mean, p99; limit | 316, 351; 171 | 302, 350; 150 | 294, 351; about 150 | 323, 348; about 130 |
| From publication to half, 90% and all of the relays: the median frame | 81, 163, 394 | 51, 89, 242 | 40, 79, 202 | 9, 33, 33 |
| The same for the slowest 1% | 647, 647, 829 | 94, 267, 839 | 183, 483, 858 | 62, 115, 115 |
| Why the last relay was last | A fault, 73% | CPU, 44%; its parent, 40% | CPU, 62%; its parent, 29% | CPU, 49% |
| Relays' hosts: computing, kernel, stolen, idle, % | 23, 25, 6, 47 | 36, 28, 5, 32 | 34, 26, 5, 34 | 17, 19, 6, 58 |
| Relay threads: running; waiting for a CPU, in cores | 134; 70 | 88; 92 | 92; 90 | 7; 1 |

My new layout was a wrong guess. It halved the longest freezes, but 48 hosts have less CPU than 53, and both shows lost five or six points. Inner hosts of the band still dropped up to 6% of their packets.

**The world had 88 to 99% until the power loss, 15% after the cut at 18 s, and never more than 67% again.** 36 hosts lost all of their relays, so about 13,000 viewers had to cross tunnels of 1 Gbit/s, which also carry the backbone.
Those hosts have only 38% of the seconds without a frame, though, and none of the 13 evictions, which were on two other hosts. The longest wait for a picture, 35 s, was that of a viewer there whose relay reported no source. I did not trace those, or why the show did not recover once the relays had returned.
The simulator has no tunnels and no tiles in this scenario, and it gives 98.7%.

The ensemble had 35 to 37 tiles, which left at most three spares to repeat slow ones. Half, 90% and all were done after 19, 34 and 58 ms (p99: 65, 122 and 214), on encoders with 8% mean steal. Their threads ran on 52 cores and waited on 47.
Its longest gap in detail was 1,133 ms, and no encoder passed 852 MiB. So 40 encoders of four cores end between 3.2 and 5 million voxels. Its 66% is worse than question 3's 83%, on other hosts; I did not trace that.

## What stands in the way

| Limit | Measurement |
|---|---|
| These machines cannot both carry the viewers' traffic and keep it away from the relays' CPUs | On machines of their own, relays waited for a CPU a tenth as long as they ran, and the show had 98.3%, but a tunnel then carries 60 viewers a host. Beside load generators, they wait as long as they run |
| Viewers who fail over into one saturated link with a deep queue do not back off together. That is the product's fault | 3.6 to 9 s without a picture in the simulator, and 9.4 s in the arena. Two designs narrowed it ([T24-1](bugs/deep-buffer-near-base-rate.md), and the one above); a shared budget was not built |
| A tiled stage costs every relay link its whole bitrate, and each viewer 1.4 times the CPU | The band's root hosts lost up to 22% of their packets |

Every run with 20,000 real viewers or more has broken P3 and P5, so the load was not raised to 100,000.
