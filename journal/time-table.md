# Timing frames through each phase

## Problem

The first tables of where a frame's time goes came from a patch. It had a global writer with a mutex and a thread, read the clock
inside protocol classes, marked sampled viewers inside their ids, and left CSV files on each machine for a script to join. Every
change to the product outdated it, and an operator had only the age on screen.

## Options

Only the last one was built.

| Option | For | Against |
|---|---|---|
| Timestamps in the media packets | The viewer knows every phase | Changes the size of the packets that all viewers share, and so what is measured. Yields no relay that lacks viewers |
| A histogram on each node | No join; any Prometheus can add them | A phase between two nodes is then a difference of distributions. It has no p99, and no frame has a last relay |
| The harness records its own viewers | Every displayed frame | An operator gets nothing, and browsers and headsets are not covered |
| **A short log on each node, joined by its reader** | One mechanism for the dashboard, the load test and the simulator. Media is unchanged | A reader must poll. A killed node loses about 2 s of records |

## Design

- **One frame in four, by a hash of the capture time.** A fixed period would alias with the display's refresh. The frames of a larger
  stride are a subset, so a long load test can halve its record and keep the same frames of every node.
- **Ages are recorded by layer.** A viewer with five layers has its frame before the encoder has finished the tenth. Following the
  last layer that this viewer decoded makes the phases consecutive, so they sum to the displayed age.
- **A viewer adds one frame's ages to its `PlaybackReport`,** about 25 bytes a second. The relay adds when it sent that frame's last
  byte to that viewer, and keeps a reservoir sample of 16 viewers a frame, with their total as the weight. A response is therefore
  at most about 31 KB a second for each stage at 30 fps, for any audience. A relay accepts one report for each frame that it sent.
- **Protocol classes use the `now` that they are given.** A sender's `now` can be one batch old, about 1 ms, which moves from `relay` to
  `access_link`. The rig's send time comes from the heartbeat that precedes each image, so rigs record nothing.
- **Clock errors** can put an event after the next one. The join walks back from the display and treats the two as simultaneous.
- **Nodes report their own CPU times,** from /proc. So one reader covers a run on many machines, and no reports of parts need a join.
  The kernel's block-delay accounting is off by default, so the disk wait is the time in `fsync` that is not CPU time.
- **Tiles** would add a record for each tile's encoder. `compute_completion_times()` takes any list of durations.

## Checks

In simulation, a rig delay of 30 ms, a backbone delay of 40 ms and 60 ms more round trip each change their own phase by the expected
amount, and every other phase but the playout margin and the refresh by under 1.5 ms. The mean `total` is within 3 ms of the mean age that the
harness measures on its own clock over all frames. On real processes, computing plus kernel time agreed with the harness's own reading of the
CPU clocks: 2.08 and 2.09 cores for the encoders, 0.39 and 0.39 for the relays.

## Cost

The concert with 400 viewers, 4 relays and 10 cores of a shared machine. `perf` sampled 25 s at 499 Hz; one run for each column. Its
stacks were mostly truncated, so samples are attributed by symbol, which misses allocations.

| Share of the role's CPU time | First version | Now |
|---|---|---|
| Relay (0.25 cores each): recording | 0.55% | 0.41% |
| Relay: all JSON, HTTP and /proc, `/status` included | Not counted | 0.51% |
| Encoder: recording; the same | Under 0.01%; not counted | 0.01%; 0.15% |
| Load generator: the viewers' recording | 0.21% | 0.17% |

The first version searched a session's 16 entries from the oldest for each burst, and each entry is a cache miss. It now starts with the
newest. The two figures rest on 66 and 53 samples, so the gain is within their error. Most of the rest is the miss on that one entry.

Timed alone with cold caches, a full response takes 0.55 ms for /proc with 21 threads and 0.46 ms for its JSON. That is 0.1% of a core
for each reader, so it exceeds 1% of the CPU time only of a node that is nearly idle.

## A first result

The concert with 100,000 points, 120 viewers and 40 relays, all on 8 cores of a shared machine. One run, in ms.

| Sensors | Rig to encoder | Fusion and encoding | Backbone | Relay | Access link | Playout margin | Decoding | Refresh | Total |
|---|---|---|---|---|---|---|---|---|---|
| 46.0 | 2.9 | 23.2 | 20.9 | 0.3 | 24.7 | 114.7 | 13.8 | 5.5 | 251.8 |

Half, 90% and all of the relays had the median frame after 13, 45 and 47 ms, and the slowest 1% after 50, 77 and 86 ms. The last relay
was last by its distance and depth on 97.0% of the frames, by a late parent on 1.8%, and by waiting for a CPU on 0.9%. The relays waited
for a CPU for 5.4 cores while they ran on 1.7, and the encoders for 2.3 while they ran on 1.2. Only 5.5% of the frames had every layer,
and 34% of the seconds were good.
