# After a rate drop, a download or a longer route held a viewer at the base layer (T34-1)

- **Found by:** An independent tester (a model) of the attempted fix of [T24-1](deep-buffer-near-base-rate.md). No release had this bug.
- **Symptom:** Links of 20 Mbit/s dropped to 0.3 Mbit/s for 3 s. Then two downloads started, or the round trip rose to 140 ms. For the rest of the run, all 12 real viewers had
  1.0 to 1.3 layers and no good second. Before that attempt, they had 12 layers and 25 to 27 good seconds of 29.
- **Cause:** Once `FrameRateLimiter` had drained a queue, any delay of about 30 to 240 ms renewed its limit. It did not check again whether the stream caused that delay.
- **Failed attempt:** a900c60e, which the tester's build lacked, kept the limit from starting for a stream that recently had much of its link. In the simulator, 6 of the tester's
  16 viewers still had at most 6 good seconds instead of 13 to 18. After a drop of 32 s, three of four had 1 instead of 28 to 31.
- **Fix:** The limiter is removed, so the sender is as it was before the attempt.
- **Cost:** T24-1 is wholly open again.
- **Tests:** `RateDropRecovery`, with downloads and with a longer route, after drops of 3 and 30 s. A first test on `ByteBudget` with a model of one queue gave nearly the same rates with
  and without the limiter, and was discarded.
