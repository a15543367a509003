# A viewer's feedback filled its uplink

- **Found by:** The gate, with generated seed 771765.
- **Symptom:** After its downlink fell from 47 to 5 Mbit/s, a viewer had no picture for 4.3 s.
- **Cause:** Each lost packet caused a feedback message. At 25 Mbit/s and 5% loss they exceeded the uplink's 0.3 Mbit/s, and its queue grew to 3 s.
  The sender learned of the drop that late.
- **Fix:** A viewer's feedback for one stream is limited to 160 kbit/s, with a burst of 100 ms. A delayed message reports all that happened meanwhile.
- **Cost and limits:** At the limit, a gap is reported about 10 ms later. A viewer of 0.1.0 has no limit, and several viewers can still fill one uplink together.
- **Tests:** `FeedbackOnRandomLossDoesNotQueueInASlowUplink` and that seed in `KnownSeeds` failed without the fix.
