# A full shallow buffer drops one viewer's base layers (COMMANDS-1, open)

- **Found by:** Generated scenario 69 with `--stage-commands`.
- **Symptom:** One viewer has 7, 11 and 18 frames in three seconds, while it receives 3 Mbit/s. The frames that it displays are in time and have five layers.
- **Cause:** The stage command plays no part. After a failover, one relay serves all viewers of a link of 21 Mbit/s with a buffer of 64 KiB. Their rates add up to
  more than the link, and each stream loses 10 to 15% of its packets. `ByteBudget` sees hardly any congestion: the full buffer holds 25 ms, about its threshold for a
  queue, and the least loss of five frames is mostly under 8.5%. The streams keep their order in each frame, so the loss probably hits the same viewer's base layers each time.
- **Failed attempt:** With half the loss threshold behind a queue of over 8 ms, that seed had 6 fps instead of 9, and `shallow_link_near_capacity` failed one of five fresh seeds instead of none.
- **Test:** Seed 69 was an expected failure in `KnownSeeds`. It now passes [by chance](marginal-seeds.md#marks).
