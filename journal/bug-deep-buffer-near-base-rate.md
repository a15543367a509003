# No picture behind a deep buffer near the base layers' rate (T24-1, open)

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
  - **Why it was undone:** It [held viewers on common links at the base layer](bug-detail-stays-limited.md) (T34-1), which is worse than this bug.
  - **Variants:** With a limit on frames alone, detail refilled the queue every 2.5 s. With no detail until the limit ended, all viewers
    resumed at once, and froze every 6 s. Viewers behind downloads in a deep buffer had 33% bad seconds instead of 23%, until the limit no longer started for a stream
    that recently had four times the share that its base layers need. A first real result of 27 fps was not comparable, since that run had a faster link.
- **Left to try:** A limit that keeps checking whether the delay follows the stream's own frame rate, or that ends after a fixed time.
- **Tests:** The expected failures are `deep_link_near_capacity` in `ScenarioFiles`, `BaseLayersThatExceedTheCapacityKeepTheirQueueBelowTheDeadline`
  and `ARateThatTheLinkDidNotDeliverCausesNoBurst`.
