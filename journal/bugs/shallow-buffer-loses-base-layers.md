# A full shallow buffer drops one viewer's base layers (COMMANDS-1)

- **Found by:** Generated scenario 69 with `--stage-commands`.
- **Symptom:** One viewer has 7, 11 and 18 frames in three seconds, while it receives 3 Mbit/s. The frames that it displays are in time and have five layers.
- **Cause:** The stage command plays no part. After a failover, one relay serves all viewers of a link of 21 Mbit/s with a buffer of 64 KiB. Their rates add up to
  more than the link, and each stream loses 10 to 15% of its packets. `ByteBudget` sees hardly any congestion: the full buffer holds 25 ms, about its threshold for a
  queue, and the least loss of five frames is mostly under 8.5%. The streams keep their order in each frame, so the loss probably hits the same viewer's base layers each time.
- **Failed attempt:** With half the loss threshold behind a queue of over 8 ms, that seed had 6 fps instead of 9, and `shallow_link_near_capacity` failed one of five fresh seeds instead of none.
- **Trace:** With bitstream version 3 the seed failed again. A stream that sent 14 Mbit/s and received 7 had a congestion of 0 for half a second. The buffer drops the end of each burst,
  and a loss sample can be shorter than a frame, so one of every five samples had no loss.
- **Fix:** The standing loss is also at least half of the second least sample. That seed's viewer has 18.5 fps instead of 10, and `loss_and_jitter` 0.35% bad seconds instead of 0.32%.
- **Variants:** The whole second least sample, or the least of three longer samples, cost links with random loss 3 to 6% of their rate.
- **A budget for each address** was not built; [T24-1](deep-buffer-near-base-rate.md#why-no-budget-for-each-address) says why.
- **Tests:** `HeavyLossIsCongestionDespiteOneFrameWithoutAnyButBurstsAreNot`, and seed 69 of `KnownSeeds`.
