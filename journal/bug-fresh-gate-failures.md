# Three more scenarios fail on fresh seeds (GATE-1, open)

- **Found by:** A developer's `make gate` from seed 1799600000.
- **Symptom:** Of 24 seeds, `search_sustains_its_own_queue` recovers in up to 2,277 ms on 4, and `relays_near_distance_limit` has under 90% good seconds on 13.
  `sold_out` answered a join after 2,508 ms on seed 1799600004. It passes since [T38-1's fix](bug-restarted-parent-oversells.md), perhaps only by timing.
- **Cause:** Not traced. b06797da fails the same runs with the same values.
- **Fix:** None attempted.
- **Test:** `KnownSeeds` has one seed of each. The first two are expected failures.
