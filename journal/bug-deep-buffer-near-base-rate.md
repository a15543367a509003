# No picture behind a deep buffer near the base layers' rate (T24-1, partly fixed)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Ten viewers on a link with 90% of their base layers' rate and a buffer of 1 s had 0 fps. With 100 ms, they had 22.
- **Cause:** `ByteBudget` keeps 85% of the frames, and skips more only above a queue of 400 ms. The queue settles just beyond the deadline.
  A queue that lasts a second also counts as a download's, so detail returned whenever it fell below the deadline. And `OverflowPolicy`
  took the rate that a stream had sent into a full buffer for its share of the link, which lets every viewer there send padding.
- **Fix:** After a second of late frames, `FrameRateLimiter` skips frames until the queue is empty. It then sets the frame rate by the queue's
  length, and lets detail return slowly. It ends if the queue stops falling, as a download's does. `OverflowPolicy` counts only what was delivered.
  The limit does not start for a stream that recently had four times the share of the link that its base layers need.
- **Result:** In the scenario with 9, 10 and 12 Mbit/s instead of 8, the worst 2 s from 8 s after the drop have 26, 19 and 8 fps instead of 0, 0 and 13. The mean rose in all three.
  With real processes, ten viewers on 90% of their base layers' rate averaged 6, 14 and 23 fps in three runs, instead of 0 in one. With base layers so small that
  audio is most of the rate, they still have 0 fps, and 14 behind a buffer of 100 ms. On 130% of that rate, they averaged 10 to 20 fps instead of 12.
- **Failed attempts:** With a limit on frames alone, detail refilled the queue every 2.5 s. With no detail until the limit ended, all viewers
  resumed at once, and froze every 6 s. Without the rule on shares, viewers behind downloads in a deep buffer had 33% bad seconds instead of 23%.
  A first real result of 27 fps was not comparable, since that run had a faster link.
- **Cost:** After a queue that was late for a second, detail stays under four times the base layers' rate until the link has had no queue for 4 s.
  Behind a download, such a second may be followed by one at 16 fps without detail. On ten fresh seeds of `downloads`, bad seconds rose from 10.8 to 10.9%.
  Before the rule on shares, seconds of `lte_traces` that only lack detail rose from 1.4 to 2.0%.
- **Still open:** The picture returns only once the buffer has drained, after about 4 s, and often freezes again for seconds. The cause of those later freezes is not traced.
- **Tests:** `BaseLayersThatExceedTheCapacityKeepTheirQueueBelowTheDeadline`, `ARateThatTheLinkDidNotDeliverCausesNoBurst` and `FrameRateLimiterTest`.
  `ScenarioFiles` keeps `deep_link_near_capacity` as an expected failure.
