# No picture behind a deep buffer near the base layers' rate (T24-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Ten viewers on a link with 90% of their base layers' rate and a buffer of 1 s had 0 fps. With 100 ms, they had 22.
- **Cause:** `ByteBudget` keeps 85% of the frames, and skips more only above a queue of 400 ms. The queue settles just beyond the deadline.
  A queue that lasts a second also counts as a download's, so detail returns whenever it falls below the deadline. And `OverflowPolicy`
  takes the rate that a stream sent into a full buffer for its share of the link, which lets every viewer there send padding.
- **Failed attempt (e9954870, a900c60e; undone):** After a second of late frames, a `FrameRateLimiter` skipped frames until the queue was empty. It then set the frame rate
  by the queue's length, and let detail return slowly. `OverflowPolicy` counted only what was delivered; that change was not measured alone, and was undone too.
  - **Result:** In the scenario with 9, 10 and 12 Mbit/s instead of 8, the worst 2 s from 8 s after the drop had 26, 19 and 8 fps instead of 0, 0 and 13.
    With real processes, ten viewers on 90% of their base layers' rate averaged 6, 14 and 23 fps in three runs, instead of 0 in one. With base layers so small that
    audio is most of the rate, they still had 0 fps. On 130% of that rate, they averaged 10 to 20 fps instead of 12. The picture returned after about 4 s,
    and often froze again for seconds; that was not traced.
  - **Why it was undone:** It [held viewers on common links at the base layer](detail-stays-limited.md) (T34-1), which is worse than this bug.
  - **Variants:** With a limit on frames alone, detail refilled the queue every 2.5 s. With no detail until the limit ended, all viewers
    resumed at once, and froze every 6 s. Viewers behind downloads in a deep buffer had 33% bad seconds instead of 23%, until the limit no longer started for a stream
    that recently had four times the share that its base layers need. A first real result of 27 fps was not comparable, since that run had a faster link.

## A window for each stream

`DeadlineWindow` limits frame size times round trip, and moves that window until the queue is 60 ms short of the deadline. The queue is proportional to the sum of the
windows, so no stream needs to know of the others. The hard part is to tell this queue from a download's, behind which a smaller window only loses detail.

Simulated: 24 viewers whose base layers and audio need about 10 Mbit/s, on one relay. The lowest frame rate in 2 s, from 6 s after the link's drop, on one or two seeds:

| The window applies | 8 Mbit/s | 10 | 12 | `links/downloads`, bad seconds |
|---|---|---|---|---|
| Never | 0 | 0 | 13 | 11.4 to 12.3% |
| Whenever the queue passes the target; time constant 0.5 s, margin 30 ms | 3 | 9.5 | 10 | |
| The same; 1 s down and 3 s up, margin 60 ms | 20.5 | 26.5 | 26 | |
| The same with a faster rise, and until the queue has risen for 2 s despite it | 21 | 13.5 | 18.5 | 16.3% |
| After the queue passes 400 ms abruptly (from 10 s after the drop) | 2.5, 20 | 8, 9.5 | 21.5, 27.5 | 14.9% |
| After it does so twice in 10 s (the same) | 0 | 7.5, 9 | 17.5, 18 | 11.7% |
| **If the stream's share of the unqueued link was under 2.5 times its base layer** | **20.5, 21** | **22, 23.5** | **25.5, 27** | **11.5%** |

The queue's own shape did not separate the cases: a download's slow start is as abrupt as a rate drop. The last condition is evaluated for each frame, so a link that
recovers ends the window at once, which the first attempt's limit did not. Without a pull toward one frame rate, the windows kept the ratios that they started with.

## With several relays

With three relays the window gained nothing: 2.7 fps on average, as before. Each viewer took the late frames for a stall and tried other relays. Their streams added audio to the queue, and
each new sender took that queue for its path's delay.

| The viewer starts no trial while | Mean fps | Runs that keep 15 fps from 6 s after the drop |
|---|---|---|
| The primary's and the candidate's round trips exceed 500 ms | 9.4 | 0 of 4 |
| All answers are 150 ms late, and the primary has frames | 21.8 | 6 of 6 |
| The same, and only in a stall | 18.5 | 3 of 6 |
| **All answers are 150 ms late, and the primary reports an active window** | 17.0 | 4 of 6 |

The second row was rejected: behind any such queue, a viewer then stayed with a relay that had lost its source until that relay said so. The relay's report arrives a second late, after some
viewers have already moved.

## Why no budget for each address

The design review proposed one budget for the viewers behind an address. It was not built. A venue's viewers are spread over the relays, and over each relay's threads, so a budget
would see a small part of the link's load; behind a carrier's NAT it would need a test for a shared bottleneck as well. The window needs neither.

## What remains

- **The first 4 s.** The drop fills the buffer before any feedback arrives. Audio is two thirds of that link's rate and is never skipped, so the buffer takes over 2 s to drain.
  `deep_link_near_capacity` allows 2 s in all, and is still an expected failure.
- **Tests:** `deep_link_carries_most_base_layers` and `BaseLayersThatExceedTheCapacityKeepTheirQueueBelowTheDeadline` failed before.
