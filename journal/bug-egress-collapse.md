# LIVE-4: heavy random loss left relays at 10 fps long afterwards

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** 3 s of loss cost every viewer 5 to 16 s at 10 fps.
- **Cause:** The budget fell far below the senders' minimum rate, and then grew by 0.7% every 100 ms.
- **Fix:** A lossless rate 15% above the estimated capacity for 300 ms raises the budget to that rate, and it grows by 15% or more
  from there.
- **Cost and limits:** The budget still falls during the loss, also for viewers with a clean path.
- **Tests:** `RestoresTheBaseLayersSoonAfterHeavyRandomLoss`. The script passes.
