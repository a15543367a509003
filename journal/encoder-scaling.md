# The encoder with bitstream version 2

## Roofline

Thread CPU time of each parallel step, in ms, run serially on a busy machine:

| | Binning | Fusion | Tree | Slices | Longest slice | Serial parts |
|---|---|---|---|---|---|---|
| `trio` | 3 | 15 | 5 | 57 | 9 | 0.9 |
| `crowd` | 9 | 43 | 14 | 153 | 12 | 2.1 |

The serial parts are about 1% of the work. `crowd` needs 6.6 cores at 30 frames a second, so one machine holds a stage, and splitting it
across nodes is not needed. The cost of the codec itself is the limit: about three times that of version 1.

## A whole cluster on eight virtual cores

`voxcast loadtest arena.toml --scale cores_8`, real processes, seeds 20270201 and 20270202, one run each, beside other load tests.
The baseline had 87% and 92% good seconds on that machine, and archived 80% of its frames with every layer.

| Change, each on top of the previous | Good seconds | Frames archived complete |
|---|---|---|
| None (one run on another machine) | 35% | 8% |
| No trial of the standby while the primary keeps over half of its layers; key forms tolerate a delay of 2 frames | 51%, 42% | 30%, 20% |
| A primary may lag the standby by 100 ms; subscribers that are split return to the preferred encoder; fusion ends only after 8 layers have failed | 63%, 56% | 32%, 27% |
| A trial needs a primary with under 3 layers, or a standby that already sends more | 62%, 82% | 39%, 30% |

The first guess, that the effort controller was too nervous, was wrong. Logs of each frame showed that *both* encoders fused and encoded
most of the time. The primary's base layer, which waits for fusion and for the previous frame, came over 40 ms after the standby's. That
counted as a failure, so subscribers changed sides about every two seconds, each at its own time.

Those two good runs were luck: on a busier host, the same code had 30-34%, since it fell to the unfused level. A fused level of 6 layers now
comes before that one, which has 4. All three at the same time, on seeds 20270201 to 20270203:

| | Good seconds | Broadband error, mm | Weak headset error, mm |
|---|---|---|---|
| Baseline | 91%, 90%, 95% | 3.6, 3.6, 3.6 | 7.1, 7.4, 6.7 |
| Without the level | 48%, 44%, 57% | 8.6, 8.6, 4.4 | 8.6, 8.6, 4.7 |
| With it | 72%, 66%, 84% | 4.3, 4.5, 4.3 | 8.1, 8.2, 7.9 |

The price: with only two encoders, a primary that is starved down to four unfused layers is no longer left for an idle standby.

## Overlapping steps

The figures in this and the next section are from 8 cores of a busy 32-core virtual machine, whose speed varied by a factor of two
between runs. Each is one run.

A frame that was still waiting when the next arrived lost its fine layers, and a base layer waited for the previous frame's fine layers.
`FrameEncoder` now returns the fine layers as a job, with the frame's state from a pool.

| Design | Result |
|---|---|
| Two steps: fusion with the base layer, and the fine layers | The first took 27-38 ms at the median while 29% of the machine was idle. Its four fork-joins each wait for a preempted thread |
| Three steps (chosen) | The base layer leaves after 16-24 ms, and no step is near 33 ms |
| Fine layers of two frames at once | Not built: that step takes 19 ms on the busy machine, and each slice needs its own previous frame anyway |
| Fine layers at nice +5 (kept) | Median base layer 16-24 ms against 17-30; good seconds 95.2% against 91.9%. That is within the noise |
| Only the rungs that viewers use | Not built: the archive stores every rung, so each is always in use |
| A standby that takes only subsampled images | Not built. It would save about half a core, but delay each failover's detail by a round trip to the rigs |
| `GOMAXPROCS=1` for etcd | 2.3% of the machine against 3.1%; not worth a setting |

Counting context switches in each parallel step found 22 waits a frame in building the tree: one allocation for each cell, in a heap that all threads
share. With a heap for each thread there were none, and the step took 2.0 ms instead of 3.0. The buffer is now reused.

## One encoder for all subscribers

With two steps and a cheaper codec, the arena still had only 47-66% good seconds and 36-57% complete frames. Logs showed both encoders
encoding for up to 30 s on end, each at a low level. Subscribers split for four reasons:

| Cause | Fix |
|---|---|
| The standby's first frame arrives 10 ms sooner | A pending link stays active until a frame is overdue |
| Audio from the primary is 5 ms late while a frame is overdue | It may be 20 ms late. With 40 ms, a crash cost the archive a fourth frame |
| One slow half second, as at a scene cut | A live encoder is left after three such windows |
| Each subscriber tries to return after its own backoff of up to 32 s, and gets its own result | Three coarse grades, then preference. Base layers announce their frame's layers, so all subscribers see both grades at once and need no backoff |

With four performers and no faults, these and the third step gave 92-95% good seconds and 98-99% complete frames in three runs of 16 s.

The grade replaces three special cases for encoders. Its lowest boundary was first two thirds of the layers. A trial then found the standby
just good enough while it starved the primary, so the boundary is three layers. A flag of overload from each encoder was considered, and
rejected: on a shared machine it would alternate between the two. Trying the standby whenever the primary had lost half of its layers (5d58b27) kept
the primary unfused for most of one run, with 50% good seconds. So a primary with four layers is still not left for an idle standby.

## Waiting for a late primary

The primary then encoded 83% of its frames whole, yet broadband viewers saw up to half as base layers. A root replaced each frame that came 40 ms after
the standby's, and the one behind it too. It now waits twice the primary's recent peak lag, up to 100 ms, while the primary's audio arrives.

A standby that encodes everything avoids those frames too, but does not fit: 92% good seconds, and only 56% complete frames.

## Result

The next section has the figures on a quiet machine. Both encoders together use 3.0 cores, against the
baseline's 3.1 to 3.5. On the busy machine, single runs of the last two commits gave 83% and 97% good seconds, with 48% and 99.8% complete frames.

Still open: about once a second, one rig's image stalls for 40 to 60 ms in its TCP connection, and the frame waits or goes without it. These machines default
to BBR. Frames that lacked an image, in four simultaneous runs:

| Change, in the nodes and the harness's proxy | None | No `TCP_NOTSENT_LOWAT` | 4 MiB receive buffers | Reno |
|---|---|---|---|---|
| Frames | 46 | 70 | 32 | 6 |
| Good seconds | 94% | 85% | 87% | 89% |
| Complete frames | 41% | 70% | 69% | 60% |

Reno removes the stalls, but these runs lacked CPU and show no gain for viewers, and it is not known whether the rig's socket or the proxy's matters.
Also open is the scaling from four cores to eight: `trio` has only ten tasks for its fine layers, and the base layer's time hardly falls.

## Two machines disagree

Here, this version is `845fafa`, on a quiet family 25 EPYC. Each version ran the seeds 20270201 to 20270203 at once, on 8 cores each.

| `cores_8` | Target | This version | Baseline |
|---|---|---|---|
| Good seconds, % | 99.1 | **97.1, 96.7, 96.3** | **95.7, 94.6, 95.3** |
| Archived frames with every layer, % | 99.9 | **95.8, 96.6, 98.2** | **90.2, 82.4, 84.1** |
| Narrow link: geometry error, mm | 4.5 | 4.1, 3.8, 3.9 | **13.2, 7.8, 13.1** |
| Narrow link: luma, dB | 31.9 | **31.2, 31.8, 31.3** | **29.7, 30.2, 29.0** |
| Broadband: geometry error, mm | | 3.6, 3.7, 3.8 | 3.4, 3.6, 3.6 |
| Broadband: luma, dB | | 31.9, 32.4, 31.9 | 32.9, 32.7, 32.6 |
| Weak headset: geometry error, mm | | 6.9, 6.9, 6.7 | 6.8, 6.6, 6.6 |
| Weak headset: luma, dB | | 29.9, 29.9, 29.8 | 31.3, 31.1, 30.8 |
| Quality switches a minute on broadband, p95 | 4 | **10, 27, 11** | **71, 117, 75** |

On a family 26 EPYC, `947e099` [loses to the baseline](earlier-figures.md#the-arena-with-40-viewers-on-8-cores): 90% good seconds against 97%. The machine, the seeds and the commit
all differ, so the cause is open. Between the commits, the color tracks' fast forms returned, which gave weak headsets their detail back and costs the encoder CPU time.
The next step is to alternate the two commits on one machine.
