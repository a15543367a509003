# A download kept its queue beyond the deadline

DOWNLOAD-1 (formerly F1), found by the gate, and the arena's [doubled quality switches](../correctness-cost.md), found by a developer's load test.

**Symptom.** In `download_near_deadline`, one of 20 viewers usually froze for seconds.

| Cause | Fix |
|---|---|
| A download slows down only after a loss. In one trace, frames had 205 ms for the queue, which grew from 205 to 258 ms over 6 s while the stream sent only 0.35 Mbit/s. Yielding kept the buffer of 315 ms from overflowing | `OverflowPolicy` overflows it with one burst of padding. The queue falls to about 100 ms within 0.7 s |
| Packets that the full buffer dropped let a trial win. Its sender took the queue for the path's delay, and sent detail into it | While the access link is congested and the primary answers, a trial with late frames is not promoted |
| An earlier fix stopped all detail 70 ms before the deadline. The arena's distant households have a queue at about that limit, so their detail went on and off | Detail fades out between 90 and 20 ms before the deadline |

| Simulated | Before | After |
|---|---|---|
| `download_near_deadline`, failed runs of seeds 2001 to 2030 | 24; 13 of them at 0 fps | 5, at 7 to 12.5 fps |
| Its longest freeze in ms, and bad seconds; means | 2,346; 19.9% | 923; 15.4% |
| `downloads`, bad seconds on seeds 3001 to 3020, which all pass | 11.5% | 10.3% |
| Switches a minute at p95 of 12 of the arena's households, 70% of them distant, on 5 seeds. d0219de has 8 | 61 | 12 |

On real processes, the arena's [switches did not fall](../correctness-cost.md#the-later-fixes), and its lower fifth percentile of good seconds is not explained.

**Cost.** A burst is up to 290 KB. It costs other flows on the viewer's link a few packets, and the download half of its window. On a longer route or in a deep
buffer it achieves nothing, and is repeated ever more rarely. Only the simulator's Reno was tested; a download that ignores loss will not back off.

**Still open.** The download's slow start freezes the picture for about 0.6 s, and no sender can prevent that. If its queue then settles beyond the deadline, the
burst adds a second freeze, and 2 s can have under 30 frames. Waiting 130 ms instead of 200 before a burst, or ending detail 40 ms before the deadline, failed 4 of 30
other seeds instead of 5. A sender that starts behind the queue cannot measure it.
Of the fresh seeds 5001 to 5020, 5 fail, and one of `downloads`. In 5001, a viewer changes its relay behind the queue, and then freezes for 3 s.

**Tests.** `Padding`, `DetailFadesOutAsADownloadsQueueApproachesTheDeadline`, `LostFramesBehindALongQueueCauseNoFailover`, and seeds 771001 and 771023 in `KnownSeeds`.

**Seed 2001** was an expected failure of 0.2.0. It passed [by chance](../marginal-seeds.md#marks) for a while, and is marked again, at its 5 fps. Changes of the playout and the dialer flipped it, so the mark is not strictly a cost of the
padding's deletion, although the padding was the only remedy for such a queue. They are no regression: of seeds 2001 to 2040, 20 failed before them and 12 fail now. Its viewer changes relays behind the queue, and the new sender
takes 100 ms of that queue for the path. Three fixes left all 12 failing, and none was kept:

| Attempt | Seed 2001, fps | Mean longest freeze, ms | Bad seconds, % |
|---|---|---|---|
| None | 5 | 1,045 | 15.3 |
| Any round trip beyond 100 ms counts as the downlink's | 8 | 964 | 15.2 |
| Such a session ignores a viewer's smaller clock error | 8 | 984 | 15.1 |
| Either, and detail ends 50 ms before the deadline instead of 20 | 13 | 928 | 15.7 |
