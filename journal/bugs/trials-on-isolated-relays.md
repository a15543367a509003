# Seeds 771766 and 1100: trials filled relays that were cut off

- **Found by:** Generated scenarios
- **Symptom:** While every relay of a sold-out show was partitioned from the encoders, relays answered admitted viewers `Full`.
- **Cause:** A viewer whose primary was isolated started a trial on each new session, and kept it when that relay was isolated
  too. Each viewer held up to six reservations.
- **Fix:** Such a trial returns to standby while the primary answers.
- **Cost and limits:** One more round trip if that relay gets frames before the primary does.
- **Tests:** `ViewerKeepsOneReservationWhileAllRelaysAreIsolated`, and `KnownSeeds` 771766, which failed before the fix.
- **Not enough:** After a change of timing, that seed failed again: the trials filled a relay before its first answers arrived. While the
  primary answers, a new session without a status now ranks as `Unproven`, so it outranks no existing trial on health.

## Refusals that remain

An independent tester (a model) noticed that seed 771766 failed again with 00f6c052 ([since undone](earlier-move-oversells.md) in part) unless [a pong cancels a refusal](refused-trial-counts-as-eviction.md).
`Unproven` still outranks an isolated primary, so a viewer without a trial starts one on a new session. It holds a reservation until its answer
reports the isolation, and many such trials at once can fill a relay.

Traces of three simulated runs with that commit show no harm, so the client is unchanged. During these outages no relay got frames, no refusal came on the connection
that last carried media, and the client counted no eviction. The delays run from the end of the outage to a remaining viewer's first media.

| Seed and outage | Refusals | Viewers refused | Their longest delay | That of the others | `recovery_max_ms` of the run |
|---|---|---|---|---|---|
| 771766, partition from 8.5 to 41.5 s | 3 | 3 | 483 ms | 457 ms | 491 |
| 771766, no encoder from 50.9 to 58.9 s | 2 | 2 | 210 ms | 281 ms | 491 |
| 1100, partition from 8.6 to 13.6 s | 1 | 1 | 308 ms | 472 ms | 629 |
| 940153, partition from 8.4 to 16.4 s | 92 | 72 | 397 ms | 390 ms | 860 |

In 771766, only one refusal needs the pong: that at 51.3 s, in the outage of the encoders.

Each part of the fix was removed in turn, with that commit and the current `EvictionDetector`:

| Mutation | Tests that fail |
|---|---|
| A trial on an isolated relay does not return to standby | `ViewerKeepsOneReservationWhileAllRelaysAreIsolated` (5 reservations, limit 1.3), seed 771766 (2 evictions) and seed 1100 (6) |
| A new session is `Fresh` if the primary is isolated | Neither that test nor either seed. `NewSessionsWithoutAStatusDoNotOutrankATrialWhileThePrimaryAnswers` was added, and fails (5 trials, not 1) |
