# More scenarios fail on fresh seeds (GATE-1, open)

- **Found by:** A developer's `make gate` from seed 1799600000.
- **Symptom:** Of 24 seeds, `search_sustains_its_own_queue` recovers in up to 2,277 ms on 4, and `relays_near_distance_limit` has under 90% good seconds on 13.
  `sold_out` answered a join after 2,508 ms on seed 1799600004. It passes since [T38-1's fix](bug-restarted-parent-oversells.md), perhaps only by timing.
  Of 1,000 generated scenarios, seeds 1799600232, 367, 917 and 957 recover in 8,335, 2,022, 2,377 and 3,570 ms, the first and third at 0 and 3 fps. Seed 1799600561 has an eviction.
- **Cause:** Not traced. b06797da fails the same runs.
- **Fix:** None attempted.
- **Test:** `KnownSeeds` has one seed of each. The first two, and the five generated seeds, are expected failures.
