# LIVE-4: heavy random loss left relays at 10 fps long afterwards

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** 3 s of loss cost every viewer 5 to 16 s at 10 fps.
- **Cause:** The budget fell far below the senders' minimum rate, and then grew by 0.7% every 100 ms.
- **Fix:** A lossless rate 15% above the estimated capacity for 300 ms raises the budget to that rate, and it grows by 15% or more
  from there.
- **That was not enough:** another independent tester (a model) still saw 10 to 12 s at 10 fps after five of six losses of 60%. Repairs raise
  the estimated capacity to the senders' minimum rate, which then never exceeds it. Comparing with the lowest estimate of the loss failed too, at 45%.
- **Second fix:** A loss that outlasts 1.5 s of lower budgets was no congestion. Once it has ended for 300 ms, the same fast recovery starts.
- **Cost and limits:** The budget still falls during the loss, also for viewers with a clean path. A real bottleneck whose loss lasts that long is overshot once.
- **Tests:** `RestoresTheBaseLayersSoonAfterHeavyRandomLoss` and `RestoresTheBaseLayersSoonAfterLossWithManyRepairs`, which failed without the second fix.
  In the second tester's script, all 18 losses of 45, 60 and 85% ended with 30 fps from the second second on.
