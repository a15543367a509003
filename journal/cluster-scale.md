# The whole cluster on real processes

## Questions that one machine leaves open

1. Do 200 relays serve 20,000 real sessions through the join storm and the fault sequence? On 32
   cores the run collapses, because relays and load generator together need about 54 cores. The
   smallest cluster with room for the storm is ten 8-core machines, each one region.
2. Does P4 hold when machines really lose their page caches? The FUSE disk is our own model of that.
   This needs three machines for the archive and etcd.
3. Do the timebase and P2 hold between machines with separate clocks?

The 54 cores are 20 times a profile with 1,000 viewers: 1.5 cores for the load generator and 1.2 for the
relays, at about 115 UDP sends for each viewer-second. The storm adds 4 ms of handshakes for each viewer
and 2.5 ms on its relays, which is 26 cores for 20,000 in 5 s.

## Attempts on one machine

| Run | Result |
|---|---|
| `venue`, 5,000 viewers, at `baseline` | Barely valid (4.95 ms). P3, P4's archived fraction and P5 fail, and 18 order violations |
| `venue`, 20,000, at `baseline` | Invalid by seconds; 13% admitted |
| `venue`, 5,000, with libipsec-mb, an OpenSSL context for each thread and batched viewer events | Scheduling delay 1.45 ms; the harness needs 10.3 cores instead of 13.1, at 45% more traffic; everyone is admitted; P3 and P5 still fail |
| `sold_out`, 20,000, with the same changes | Still invalid; 15% admitted |

The profile has no peak to remove. Sharing handshakes or skipping encryption between viewers would have
reached the number, but those would not be real sessions. The 20,000 were not tried again on one machine
after the harness began to prefault its heaps.

## Several machines

**Ten regions of 2,000 viewers and 20 relays: collapse.** "Room for the storm" was a wrong guess: every
machine was about 90% busy or more, and the run was invalid. The saturation sustained itself, since every
stalled viewer kept opening new sessions. The run was still the most useful one, because it found what the
simulator had not:

| Finding | Cause | Change |
|---|---|---|
| 9,181 order violations | Two encoders stamped one capture up to 5 ms apart, and a viewer that changed stream showed it twice. Some were the harness's own mismatch of frames to captures | The display gate needs 25 ms of progress across streams |
| 163 frames shown at 400 to 409 ms | Queued round trips moved node clocks by up to 16 ms | The gate's margin rose from 10 to 30 ms |
| No recovery | Searches for a relay repeated every 200 to 800 ms | Searches and probes back off |

A second run on that cluster, with 8,000 viewers, was lost: the parts computed different start times, and
the merge refused them.

**Twenty-five regions of 800 viewers and 8 relays, with a third of the points: every promise holds**, in the
storm, through the four faults, and at 2.7 times the capacity. The longest recovery was 811 ms and the
longest freeze 600 ms. That answers questions 1 and 3, for viewers that mostly share a machine with
their relay.

**Power loss** (question 2): no mismatch after one archive machine lost power, or all three, twice.
The virtual disks dropped unsynced writes, and 87% of the show was archived. This was not repeated after the
manifest and the etcd restart rule changed.

## Questions for a second run on several machines

The failover policy, the relay's load shedding and the tree have all been replaced since that run, which
had a third of the points and did not fail a root relay. Do P1 to P5 hold for 20,000 sessions with 300,000
points and the loss of a root, and is every join answered within 1 s? One machine cannot answer this: relays
alone need 24 cores for 20,000 viewers and 13 more for 200 processes. Twenty 8-core machines with 1,000
viewers each are about half busy; ten collapsed.

| Run with 20 regions | Result |
|---|---|
| First | Invalid: one host took most of its machine's CPU time. Nothing was archived, because etcd exited on a DNS name in `peer_listen` |
| Second, with that machine replaced | Valid. Recovery took 2.3 s and viewers got 1.4 layers, while the primary encoder's host took 108 s of CPU time. 0.3% were never admitted |
| With 100,000 points | Invalid (6.7 ms). Again 0.3% were never admitted. Traces of the 3 s join answers pointed to a [harness bug](load-test-harness.md#mistakes) |
| Two runs of the final code, on quieter hosts | Every promise holds, everyone is admitted, and every join is answered within 650 ms |

The last row followed changes to feedback, admission and the harness, so no single one can be credited.

## The limit of one machine

20,000 viewers are 600,000 frames a second. With 6 of 32 cores for everything else, each has 43 us for its
relay, its client and the kernel on both sides. We measured 40 us in the relay and 50 in the generator.

| `venue.toml` | Result |
|---|---|
| 5,000 on 24 cores, before any change | Collapse: relays without CPU refused 21%, and the retries kept about 5 cores busy with handshakes. P3 2.8 s, P5 7 fps |
| 5,000 on 32 cores, with the new failover policy, deferred standby handshakes and shedding by utilization | P3 1.6 s, P5 17 fps; relays 8.4 cores, generator 8.9 |
| 10,000, similar code (ce75e39), three runs | P3 2.6, 2.1, 2.3 s; P5 11.5, 12, 13.5 fps; 1.2 layers |
| 10,000 with sparse feedback, shared blocks, longer harness ticks and the handshake timer fix (18920d5), alternating with those | P3 1.3, **2.01**, 1.5 s; P5 17.5, 18, 19 fps; 3.1 to 4.0 layers; 0, 13 and 18 viewers never admitted |
| 5,000, final code | P3 0.36 s, P5 28 fps; relays 4.9 cores, generator 6.8 |
| 20,000, final code | Valid for the first time, but the generator's real-time threads take 17 cores and the nodes starve. `sold_out.toml` at that scale collapsed too (18920d5) |

The final code needs about 39 us in each of relay and generator at 10,000 viewers, fixed costs included: 47
cores for 20,000. The scenario's second fault hit the busiest relay in the first row and in all earlier runs,
and hits the busiest root since, so freezes at that fault are not comparable.

## Open

- With 10,000 viewers on one machine, P3 failed once in four runs, by 13 ms, and three runs left a few viewers
  unadmitted.
- The loss of a tenth of the relays freezes a few viewers for more than 250 ms at every size.
- The concert's targets at `cores_32` depend on the host. One of three runs, on a busy host, gave 0.974 good seconds
  instead of 0.999. An earlier version gave 0.94 on a quiet host, 0.86 with 3% of the CPU time stolen and 0.66 with
  7%; we first suspected a regression, but the 0.66 is from the same commit as the 0.94.

The soak runs are in [soak.md](soak.md).

## Power loss with the new etcd restart rule

Question for separate machines: etcd now restarts only from the newest log of all three members, and reads those logs itself. Does
that still work, and does P4 still hold, when the machines really drop their page caches? It needs three machines and one for the show.

It does; the figures are in [release-figures](release-figures.md#cluster-performance). `scenarios/control_faults.toml` had passed only one of five real runs, all
on saturated cores. One run on that cluster's idle 8-core machine passed, with every frame archived. The causes are in
[control-nodes.md](control-nodes.md#on-saturated-cores).

## The busiest relay's crash at 20,000 sessions

Question for a third run on several machines: the second crashed a root instead of the busiest relay, and that root was its
region's second, which feeds no relay with all layers. Do P1 to P5 hold when the busiest relay and another root crash together, and
how many freezes exceed 250 ms with the new failover rules? One machine still cannot run 20,000 sessions, so this takes the same 24.

They hold in both runs, with one freeze over 250 ms in each, against 24 and 33 before. Each was a change of stream on one relay, not a
failover. Freezes over 100 ms numbered 5,869 on the busier hosts and 27 on the quieter. With 10,000 viewers on one machine the
result is worse than the last one (14.5 fps against 17.5, and 2.0 layers against 3.5); we did not separate code, scenario and host.

## The control traffic outlier

Control egress varied from 1 to 11 Mbit/s between runs. The harness divided all bytes since the nodes' start by the length of the
timeline, so it counted start-up handshakes, retries and membership transfers. With them, 10, 50 and 200 relays gave 0.7, 1.2 and
4.7 Mbit/s; without, 0.30, 0.31 and 0.39. The 5.6 Mbit/s at 50 relays was not reproduced; a slow start with many retries would explain it.

## Generated and other scenarios on real processes

| Runs | Result |
|---|---|
| 32 generated seeds, 4 cores each, unprivileged | All pass. Good seconds are within 0.15 of the simulator's in 30; the other two have three stages, and 0.3 against 0.9 |
| 19 generated seeds, 2 cores each | 5 fail. In two, frames were late or out of order after starved nodes restarted, which led to a fix of the timebase |
| 11 scenarios of the concert's size with rare fields and events | Found the invalid unprivileged runs and the false order violations in [load-test-harness.md](load-test-harness.md), and a recovery of 2,125 ms with all relays at 0.6 of their CPU. Power loss of all archive nodes for 2 s left 0.945 of a 50 s show archived |

The engines disagree most where encoders share saturated cores: 0.71 good seconds against 0.99 with up to a million noisy points, and
0.79 against 0.99 with four stages.

## The concert with 20,000 viewers

One machine is exhausted between 3,600 and 4,800 viewers ([relay-density.md](relay-density.md)). Questions for several machines:

1. Do 20,000 viewers get 95% good seconds without an egress cap, with the far region's delay and every fault, and do P1 to P5 hold?
2. Do the 4% of seconds below base quality return? The recording covers two regions and the stage's two encoders. One region of twenty
   that took its frames from a third encoder would give about that figure, and would show in `unrecorded_frame_fraction`. The other
   suspect is an encoder that lacks rig images or CPU: a starved one gave 20% in a small local run.

With three performers, a viewer costs about 2.2 ms a second in its relay and 3.7 in the load generator: 118 cores in all. We expected thirty 8-core
machines to be half busy, and started with forty, and four more for the servers.

In the earlier runs, every machine was a region whose two roots subscribed to the encoders. Thirty such regions would take 60 streams
of about 30 Mbit/s each from one encoder, and more at the peak. Two real regions would instead send nearly all viewer traffic between
machines. Each machine is therefore a subregion that feeds at most three others.

### Runs

All are from commit `947e099`, on 8-core virtual machines (AMD EPYC, family 26) joined by software tunnels. Only the layout changed.
One more start was aborted before its timeline, because the script passed a `--part-count` over 1,000.

| Run | Machines | Change | Good seconds | Below base quality | Unrecorded frames | Viewers that fail P3; P5 | Steal, s |
|---|---|---|---|---|---|---|---|
| 1, invalid | 44 | 500 viewers on each audience host | 15.7% | 2.1% | 5.5% | 79; 18,708 | 295 |
| 2, invalid | 45 | A rig host at the venue; four real-time viewer threads instead of six | 65.1% | 0.02% | 6.5% | 0; 26 | 278 |
| 3 | 57 | Root hosts, both recorded; 400 viewers a host; two threads for near relays; longer transmit queues | 99.08% | 0.004% | 0.05% | 16; 15 | 177 |
| 4 | 60 | The first 400 viewers on five hosts | 99.53% | 0 | 0.07% | 0; 0 | 318 |
| 5 | 60 | Other relays paused | 99.51% | 0 | 0 | 0; 0 | 286 |

P1, P2 and P4 held in every run, everyone was admitted, and nobody was evicted. The counts of viewers come from the scorer's metrics for each
viewer. The changes within a row were not measured separately, so fewer machines may suffice with the final layout. From run 3 on, machines
that had been least busy took the inner positions of the tree.

| Run | Finding |
|---|---|
| 1 | One host ran the rigs, the near roots, the recording and 500 viewers. Its tunnel dropped 169,000 packets. Rig images arrived late, and the encoder asked for as few as 5,700 samples |
| 2 | The far subregions had 89% to 96% good seconds, and the near ones 37% to 57%. The harness puts all 20 decoding viewers in the first region, so that load generator took 3.7 cores. The near roots on its host shed layers, for every relay below them too |
| 3 | That host was now a leaf, with 73% good seconds. Every viewer that failed P3 (2,544 ms) or P5 (1.5 fps) belonged to its subregion |
| 4, 5 | Over 80% of the bad seconds fall in the scene with three performers |

Relays took 3.3 ms for each viewer-second, against 1.4 with 900 viewers each on one machine. We did not profile that. Likely causes are the fixed cost of 200
processes, and that a far relay has 61 viewers, under the 64 from which a thread batches. The tunnels and the virtual machines' agents took another 50 cores.

In runs 4 and 5, viewers received 1.6 and 1.9 GB from relays of other subregions, and those on the rig host about 1.7 GB, of 1,187 GB in all.

### The seconds below base quality

They are gone in runs 4 and 5. Run 1 reproduced the old pattern of two short episodes:

| Episode | Viewer-seconds | Evidence |
|---|---|---|
| 21 to 23 s, during the primary's outage | About 15,500 in the near region, and 3 in the far | The recording covered only `far` and `far/1`, the first two regions by name. A third encoder had seven subscribers. A frame that the recording lacks has no base quality |
| 47 to 48 s | About 6,500, in all subregions | Recorded regions were affected too, which points to frames that lacked late rig images. We did not trace the frames |

The old runs had both conditions: they recorded two of twenty regions, and the rigs shared a host with 1,000 viewers. We did not analyze
their records again, so that is the probable cause, not a proven one.

### Limits of a merged report

- The merge takes the maximum of each diagnostic, so `viewer_delivered_mbps` is that of one part.
- Parts without a decoding viewer use the uncalibrated decode time, while the score expects the detail that the slowest calibration allows, here about
  1.7 times slower. That is lenient. Scored with the uncalibrated time for everyone, run 4 has 99.45% good seconds instead of 99.53%.
