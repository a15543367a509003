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

## What still fails
If every encoder is limited to a fifth and the primary then crashes, the standby has 0.044 cores. That is all that
reading 12 sockets and audio and encoding a base take, so its backlog barely drains: recovery took 2.3 to 4.9 s in four
runs; the best, with 19.5 fps, was the only one without worker threads. At 0.3 it recovers in 0.7 s. Two more mechanisms might close the gap and were not built: rigs that
send 20 fps, which must agree on the frames to skip, and reconnecting to discard the backlog.
