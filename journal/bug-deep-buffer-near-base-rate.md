# No picture behind a deep buffer near the base layers' rate (T24-1, partly fixed)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Ten viewers on a link with 90% of their base layers' rate and a buffer of 1 s had 0 fps. With 100 ms, they had 22.
- **Cause:** `ByteBudget` keeps 85% of the frames, and skips more only above a queue of 400 ms. The queue settles just beyond the deadline.
  A queue that lasts a second also counts as a download's, so detail returned whenever it fell below the deadline. And `OverflowPolicy`
  took the rate that a stream had sent into a full buffer for its share of the link, which lets every viewer there send padding.
- **Fix:** After a second of late frames, `FrameRateLimiter` skips frames until the queue is empty. It then sets the frame rate by the queue's
  length, and lets detail return slowly. It ends if the queue stops falling, as a download's does. `OverflowPolicy` counts only what was delivered.
- **Result:** With real processes, the ten viewers have 27 fps instead of 0, from about 3 s after the link slowed. In the scenario with 9, 10 and
  12 Mbit/s instead of 8, the worst 2 s from 8 s after the drop have 26, 19 and 29 fps instead of 0, 0 and 13.
- **Failed attempts:** With a limit on frames alone, detail refilled the queue every 2.5 s. With no detail until the limit ended, all viewers
  resumed at once, and froze every 6 s.
- **Cost:** After a queue that was late for a second, detail stays under four times the base layers' rate until the link has had no queue for 4 s.
  Behind a download, such a second is followed by one at 16 fps without detail. On five fresh seeds of `lte_traces`, seconds that only lack detail rose from 1.4 to 2.0%;
  seven other files with queues or distant viewers did not change.
- **Still open:** The picture returns only once the buffer has drained, up to 4 s after the drop at 9 Mbit/s. At 8 Mbit/s and less, the link carries
  hardly 15 frames a second, and the picture comes and goes.
- **Tests:** `BaseLayersThatExceedTheCapacityKeepTheirQueueBelowTheDeadline`, `ARateThatTheLinkDidNotDeliverCausesNoBurst` and `FrameRateLimiterTest`.
  `ScenarioFiles` keeps `deep_link_near_capacity` as an expected failure.
