# A relay recovered slowly after a short dip or loss (LIVE-4, T18-3)

- **Found by:** An independent tester (a model) of the [earlier fixes](egress-collapse.md).
- **Symptom:** 6 of 13 dips of 1 s left all of a relay's viewers under 20 fps for 5 to 12 s, even one with its own link. LIVE-4's script
  failed 3 of 20 runs on two cores.
- **Cause:** Below the base layers, the budget grew by only 0.7% an interval until the delivered rate exceeded the estimated capacity. Senders
  emit the same 10 or 18 fps over wide ranges of the budget, so that took seconds. The estimate also applied to viewers who lost nothing.
- **Fix:** The increase always accelerates. A viewer whose feedback shows no heavy loss for 400 ms gets 60% of its frames, whatever the estimate is.
- **Results:** The dip's script failed 2 of 2 runs before, with 5 to 9 s under 20 fps after each dip. It passes 2 of 2, with at most 2 s,
  and the separate viewer has at least 18 fps from the first second. LIVE-4's script passed 20 of 20 runs on a busy machine of 32 cores.
  On two shared cores it still failed 6 of 10 runs, and its control 4 of 10: there the process of its 16 viewers is slow even before the loss.
  The viewers with a clean path had no slow second in any of those runs.
- **Cost and limits:** A real bottleneck below the base layers is probed more often. With 24 viewers on 4 Mbit/s behind 100 KiB, simulated, the mean
  is 9.4 fps instead of 10.0. `sold_out_starved_failover` fails one of seeds 5001 to 5020 with a recovery of 2,257 ms, against none before.
- **Tests:** `RestoresTheBaseLayersSoonAfterAShortDipOfTheRate` failed without the fix, and so did `shared_link_dips.toml`, on 6 of 6 seeds.
