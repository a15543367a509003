# A longer route slowed the search for frames (T14-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After the round trip rose from 10 to 180 ms, a partition of nine of ten relays froze viewers for up to 3.3 s.
- **Cause:** The client took any excess over a region's lowest round trip for congestion, and then asked one relay at a time.
- **Fix:** Without frames, only the growth of the primary's round trip since they stopped counts as congestion. That alone gave 2,094 ms with 16 relays,
  since steps were four round trips apart. They now are only once a ping has shown a queue, and otherwise two round trips and 100 ms.
- **What failed:** Steps of one round trip that slowed down only during a queue. With uplinks of 0.3 Mbit/s and frames on 4 of 18 relays, 12 of 50 seeds
  missed P3, against none before. The final rule was the best of four on those seeds, and fails none.
- **Cost and limits:** A viewer behind another host's standing queue opens six handshakes before it slows down.
- **Tests:** `FindsTheOnlyRelayWithFramesAfterTheRouteHasBecomeLonger`, the former expected failure, and `search_requeues_in_uplink.toml`,
  which takes 2,623 ms with the rule that failed.
