# Seeds 771766 and 1100: trials filled relays that were cut off

- **Found by:** Generated scenarios
- **Symptom:** While every relay of a sold-out show was partitioned from the encoders, relays answered admitted viewers `Full`.
- **Cause:** A viewer whose primary was isolated started a trial on each new session, and kept it when that relay was isolated
  too. Each viewer held up to six reservations.
- **Fix:** Such a trial returns to standby while the primary answers.
- **Cost and limits:** One more round trip if that relay gets frames before the primary does.
- **Tests:** `ViewerKeepsOneReservationWhileAllRelaysAreIsolated`, and `KnownSeeds` 771766, which failed before the fix.
- **Not enough:** After a change of timing, that seed failed again: the trials filled a relay before its first answers arrived. While the
  primary answers, a new session now reports its frames before it gets a trial, which costs such a failover one round trip.
