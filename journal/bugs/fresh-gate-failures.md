# More scenarios fail on fresh seeds (GATE-1, now part of RECOVERY-1 and BASE-1)

- **Found by:** A developer's `make gate` from seed 1799600000.
- **Symptom:** Of 24 seeds, `search_sustains_its_own_queue` recovers in up to 2,277 ms on 4, and `relays_near_distance_limit` has under 90% good seconds on 13.
  `sold_out` answered a join after 2,508 ms on seed 1799600004. It passes since [T38-1's fix](restarted-parent-oversells.md), perhaps only by timing.
  Of 1,000 generated scenarios, seeds 1799600232, 367, 917 and 957 recover in 8,335, 2,022, 2,377 and 3,570 ms, the first and third at 0 and 3 fps. Seed 1799600561 has an eviction.
- **Cause:** Seeds 1799600232, 917 and 957 have an [encoder that lacks CPU](starved-spare-encoder.md). The others were not traced. b06797da fails the same runs.
- **Fix:** Only of seed 957. `search_sustains_its_own_queue` now passes 22 of 22 fresh seeds, and 250 generated scenarios from seed 20272000 all pass.
- **Test:** `KnownSeeds` has one seed of each. The first two, and the five generated seeds, were expected failures. [Some pass now](../marginal-seeds.md#marks).

## The gate's files

On 3bd93fa4, with 50 seeds of each file, 329 runs failed, as did the own seeds of six files that are expected failures. The gate was then stopped, and its
generated scenarios ran separately on 39697d03, so no comparison with the baseline was made.

| Scenario | Failed runs of 50 | Failure |
|---|---|---|
| `regression/distant_region`, `relays_far_from_stage`, `viewers_far_from_relays` | 50 each | DISTANCE-1 |
| The promise check's `distant_region` | 39 | DISTANCE-1 |
| `relays_near_distance_limit` | 22 | Under 90% good seconds |
| `deep_link_near_capacity` | 50 | T24-1 |
| `sweep_5276`; `shallow_link_near_capacity`; `download_near_deadline` | 28; 15; 10 | P5, as on their known seeds |
| `search_sustains_its_own_queue` | 7 | P3 |
| `sold_out_starved_failover`, seeds 1799600009, 17 and 18 | 3 | Recovery in up to 2,154 ms |
| `new_primaries_fill_link` and `redundant_trials_fill_link`, seed 1799600012; `search_fills_stalled_uplink`, 1799600033 | 1 each | Recovery in up to 2,165 ms. Not in `KnownSeeds` |
| `sold_out`, seeds 1799600004 and 23 | 2 | A join's answer after up to 2,689 ms. Both pass on 39697d03 |
