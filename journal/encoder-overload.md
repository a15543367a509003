# An encoder without enough CPU

## Problem
With every encoder limited to a fifth of its CPU time (`scenarios/encoder_overload.toml`, real processes), viewers
froze for all 7 s. The simulator had passed such scenarios, because it does not charge for reading images. The
limiter timed only the pipeline and could only remove layers. Images piled up in the sockets, and the encoder then
worked on frames that were 400 ms old.

## Costs
One performer, 300,000 samples, whole process, on Zen 5, before the speed work in [capture-pipeline.md](capture-pipeline.md):

| Effort | Cores |
|---|---|
| All layers | 1.02 |
| 10 layers, key forms | About 0.7 |
| 6 layers, or the base, from a subsample | 0.22; over half is TLS and parsing |
| Base, rigs send 48,000 samples | 0.13 |
| Base, rigs send 12,000 samples | 0.075 |

Below 0.22, only the rigs can lower the cost. They send pairs of adjacent pixels, since fusion drops a lone pixel as an
outlier. With 12,000 samples the base has 32.2 mm for one performer, 33.8 for six and 35.5 for eight; with 48,000 it
has 34.1 mm for 24. A standby still takes full images: it can be promoted on the next frame, and it has something to shed.

## The signal
An image's age includes the camera's latency, so late cameras would look like overload. Each image now follows a
heartbeat with the rig's monotonic time. Transit time above its minimum is queueing, whatever either clock's offset.
The controller moved from the pipeline into `EncoderNode`, where it sees both delays and runs in virtual time.

## Attempts
Recovery in ms at a fifth of the CPU time, one run each:

| Controller | Two encoders | One encoder | Three performers | 1,000,000 samples |
|---|---|---|---|---|
| Layer limiter (on a busier machine) | 7,230 | | | |
| Six levels, one or two down for each 200 ms of delay | 2,432 | 2,243 | 2,185 | 1,174 |
| Jump by the size of the delay; count unfinished frames; probe with one frame at a time | 785 | 741 | 441 | 1,800 |

The second row failed on its own probes. Three frames at 4.5 times the capacity left a backlog that took 700 ms to drain.
A quota with a burst allowance runs a small frame at full speed, so frame times reveal nothing about spare capacity, and
probing cannot be avoided. A delay that is falling does not count as severe: it is the backlog of a stall, and it drains by itself.

The third row still had faults, found with other scenarios:

| Fault | Fix | Result |
|---|---|---|
| The step from 48,000 samples to 1,000,000 left a backlog of 470 ms. A 2 s wait before it only moved that freeze, and made a 0.3 s stall cost 2.3 s of base layers | The sample limit grows by 25% for each timely frame | Scene growing to 1,000,000 samples at a fifth: 6 to 27.5 fps |
| 12,000 samples miss base quality above seven performers | The limit is 10 samples for each point of the last base layer | Eight performers at a fifth: 32 mm, 27.5 fps |
| One slow frame stayed in the pipeline and was counted against each lower level | A step down forgets pending frames, and an unfinished frame counts only after a delay | A cold start with eight performers reaches level 2, not the base |
| Frames kept the socket delay of their arrival after the backlog had drained | Use the current socket delay | Four stalls of 0.3 s change no level |

## A faster encoder made it worse
The limit is a share of recent use, so the speed work shrank it from 0.21 to 0.16 cores, and one run took 2,118 ms. In a
profile, nine idle threads used about a third of that: each stop and continue wakes every thread. The worker threads now
end while the encoder subsamples. Three runs then took 741 to 863 ms; three before it took 841, 1,196 and 2,118.

## Reconnecting to rigs
Random scenario 5996 took 450 ms after a cut to reconnect, waiting for a connect timeout. Attempts now start every
200 ms beside the pending ones. Without a slowdown after five, a standby with 0.06 cores spent all its time on
handshakes and never finished one.

## A starved standby
With every encoder limited to a fifth and the primary then crashing, recovery took 2.3 to 7.1 s. The standby has a fifth
of its own use, 0.045 to 0.06 cores: about 1.6 ms for each frame.

| Floor, from profiles of the limited process | CPU time | At 0.05 cores |
|---|---|---|
| Reading one full frame (1.6 MB over TLS) | 4 ms | 80 ms: a backlog drains 2.4 times slower than it formed |
| The base layer of a full frame | 3.3 ms | 66 ms |
| One frame with all layers, after a promotion | 20 to 30 ms | 400 to 600 ms |
| Fusing and encoding 6,000 samples | 0.6 ms | A fifth of the budget at 18 fps |
| Everything else: 12 images a frame, 100 audio packets and 80 control messages a second | 78% of the profile | No single cost above 7% |
| Each idle thread, woken by every stop and continue | 7 to 8% of the budget | Four of them: 29% |

Traces showed four causes. I had expected only the promotion.

| Cause | Fix |
|---|---|
| Rigs that had not been read for 600 ms counted as silent. The handshakes then took the whole budget, until the limit ended | The silence timeout grows with the socket delay |
| The request for fewer samples left after 600 ms of full images had queued | A lease: rigs subsample by themselves 200 ms after the last image that was read |
| Four idle threads, and two thread hand-offs for each frame | `WorkerPool` threads exit when idle, and a small frame is encoded on the event loop. One thread remains |
| No level below 30 base layers a second, so the backlog barely drained | Levels of 18 and 10 fps. The encoder names a recent frame time, from which all rigs count frames |

Recovery in ms, one run each:

| Version | 0.2 | 0.15 | 0.1 |
|---|---|---|---|
| Before | 3,510; on a busy machine 6,552 and 7,052 | | |
| Longer silence timeout, frame skipping, no detail behind a backlog | 2,330 on the busy machine | | |
| A lease from the time of each renewal; no idle threads | 699 | 1,010 | 1,243 |
| The lease counts from the last image read | 828 | 2,410, 2,448 | 1,851, 2,098 |

The first lease was renewed by an encoder that had just been stopped for 180 ms and did not yet know of its backlog, which
let 14 full frames queue. The last row's long recoveries are later freezes: the controller went between 30 and 10 fps,
because each stop of 30 to 60 ms counted as overload. An overloaded encoder now encodes only the newest frame of a burst.

Skipping frames only above a delay of 150 ms still failed one of four runs at 0.2 (2,101 ms) and all at 0.15. The two rigs
that also send audio fell 200 ms behind while the median socket delay read 17 ms, and the controller kept asking for more
samples. While images are limited, the longest delay now counts, up to eight times the median; a socket delay over 10 ms
postpones probes; and the limit is 100 ms. [release-figures](release-figures.md#capture-pipeline-performance) has the result.

On a quiet family 25 EPYC, the old version also passed at 0.2. Three
alternating pairs there, recovery in ms:

| Share | Before | After |
|---|---|---|
| 0.2 | 1,268, 856, 745 | 656, 701, 701 |
| 0.15 | 1,444, 3,201, 1,013 | 734, 934, 635 |
| 0.1 | 5,390, 6,034, 6,013 | 2,223, 2,285, 1,935 |

Not built: subscribing to fewer rigs, which would cut the per-message cost but leaves parts of the surface unseen, with
only 3 mm between the base layer's error and P5's limit; and reconnecting to discard a backlog, which the lease made small.

In simulation the same case gave 5.5 to 6 fps, before and after these changes, because the simulated encoder paid for
all samples whatever it asked of the rigs. It now pays for the requested samples plus the equivalent of 45,000, which
gives the ratio of real processes: about 1.5 ms a frame against 8. That yields 22 to 28 fps on four seeds, as real processes
do. The simulator still does not charge for draining a backlog, so it lacks their initial freeze of 0.5 s.

## Aliasing in the subsample
Rigs took their pairs at a constant stride. On a source with rows of equal length, some sample limits put every pair in
the same few columns, and the independent check saw a base layer without 47% of its surface. Each pair now has a
pseudorandom offset within its share of the image.

## Probes as flashes
With both encoders at 80% of the CPU that they need, the controller tried the next level every 2 s, and a viewer saw 55
quality switches a minute (simulated, bitstream version 1). A probe that fails again now multiplies the backoff by four, up to
32 s, which left 5.3. The backoff ends as soon as the pipeline's delay falls by 30%, so the end of a limit that slowed every frame is
still seen at once. A quota with a burst allowance gives no such sign, and detail then returns with the next probe. Levels
without fusion keep the short backoff, since their seconds count as bad.

## One rule for a pipeline with queues
Once frames could queue ([encoder-scaling](encoder-scaling.md#overlapping-steps)), the backoff's six interacting conditions were replaced by one
exponential backoff for each level. Quality switches a minute in simulation, on one or two seeds:

| Controller | At 80% of the CPU | At 20% (`encoder_overload`) |
|---|---|---|
| Before; it also had 1.75% bad seconds at 80%, and the others none | 0 | 18 |
| Integrate the delay above 80 ms, and lower each frame by one level for every 40 ms of backlog | 10 | 160 |
| Count only a delay that does not fall, with a limit of 50 ms at full effort; no lowering of single frames | 10 | 40 |
| The first delayed frame ends a retry (chosen) | 2 | 54 |

- Lowering single frames held the delay just under the threshold, so the level never changed and frames alternated between two.
- A growing queue is itself a flash: a viewer absorbs only 40 ms of sudden lateness. Hence the quick end of a retry.
- At 20% the simulated encoder now lies between levels 3 and 4, which look different, and probes every 2 s. A longer backoff there would
  prolong the bad seconds after a limit ends. The frame rate rose from 27.6 to 29.5, and the longest freeze fell from 222 to 89 ms.

On real processes at 20%, one run each: `encoder_overload` recovered in 563 ms with 29.5 fps, and `starved_standby` in 632 ms with 21 fps. At
12%, the latter took 1,207 ms, with 11 fps.

The arena then raised the limits of levels 1 to 4 by 20 to 50 ms, and the backoff's factor from 2 to 3. The figures above precede that.
Afterwards, on a busy virtual machine, `encoder_overload` passed twice (585 and 674 ms), but **`starved_standby` failed one of two runs**: 2,263 ms and
14.5 fps, against 696 ms and 24 fps.
On 8 cores with a load average of 30, `encoder_overload` failed P5 in its one run, and `starved_standby` failed one of two.

The single rule had lost three properties of the subsampled levels: a socket delay over 10 ms postponed a probe, the first delayed
frame ended one, and it then fell to the fewest samples. `starved_standby` on real processes, with each group's versions running at the same
time on an overloaded host:

| Group | Version | Median recovery, ms | Runs over 2,000 ms |
|---|---|---|---|
| 1 | Without them | 1,263 | 2 of 7 |
| 1 | With the first | 1,496 | 3 of 7 |
| 1 | With all three (kept) | 1,085 | 2 of 7 |
| 2 | Without them | 1,920 | 4 of 8 |
| 2 | With all three | 1,031 | 3 of 8 |
| 2 | The baseline | 800 | 2 of 9 |

The evidence is weak: the versions mostly failed at the same moments, so the host caused most failures.

## Stalls, and the frames behind a backlog
On a crowded host, the backlog of a stall grew to 180 ms before the level fell, and frames then lost all fine layers. A frame with 6 layers is within
3 dB of a whole one for a viewer without a pose, and a bare base layer is 11 dB worse. Simulated: `crowded_hosts`' show with 30 viewers, encoders of 2 cores that are
stopped for 35% of the time, and relays for 10%. Means over seeds 1 to 4 of good seconds in %, and of the switches a minute at p95:

| Controller | 2 encoders | 5 encoders, with tiles |
|---|---|---|
| Before | 76.7; 93 | 97.2; 65 |
| A delay counts in proportion to its excess, up to 50 ms, at levels 0 to 2 (`ff7c9f63`) | 77.0; 92 | 96.2; 64 |
| That, and a frame behind a backlog of 90 ms gets level 3 | 92.0; 85 | 98.4; 55 |
| Level 2 behind 70 ms instead | 95.3; 82 | 95.3; 58 |
| Level 2 behind 70 ms, and level 3 behind 100 | 92.9; 92 | 97.3; 53 |
| The third row, with the levels falling 2.5 times more slowly | 68.3; 177 | 97.0; 58 |
| That, and fine layers up to a backlog of 240 ms | 72.9; 176 | 92.3; 81 |
| **The third row, with the proportion only at level 0, and not for tiles (chosen)** | 93.2; 75 | 98.0; 55 |

I had guessed that the controller took stalls for overload, and should be slower. The second and sixth rows refute that: a stalled encoder really lacks CPU time, and each frame at too
high a level lengthens the backlog. The proportion stays at level 0, where 16 dancers take 35 to 55 ms without any queue; that use was not measured alone.

Lowering single frames had failed [before](#one-rule-for-a-pipeline-with-queues), because it went on to the unfused levels. It still hides an overload from the level, so such a frame counts as
level 3 for the decision to use tiles, unless the level is 0. Tile encoders have their own rule for late frames. The cost is that a stall of over 90 ms takes the top layers of a few archived frames.

The switches that remain are stalls of 100 ms or more that follow each other, changes between the two encoders, and missing tiles.
