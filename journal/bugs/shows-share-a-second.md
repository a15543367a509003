# Deleting a show deleted frames of the adjacent one (T29-1)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** After `stage ended` or `stage rehearsal`, and `stage live` within the same second, `replay delete` of one show removed up to 19 reported on-air frames of the other.
- **Cause:** Each second belongs to one show, and is deleted whole, but both shows could be on air in it.
- **Fix:** A show's first change to `live` waits for the next second if the current one has live time of the previous show, or belongs to it (`find_earliest_live_time`).
  The change stays conditional on the stored state, so a hold during the wait wins.
- **Cost:** Such a `stage live` takes up to 1 s longer.
- **Still open:** Shows that an earlier `voxcast` started that way. Rejected on reading: keeping the shared second. The deleted show would stay listed, with frames that the operator wanted removed.
- **Tests:** `AShowGoesLiveOnlyInAnIntervalOfItsOwn`, `AShowWaitsForTheEndOfTheSecondInWhichThePreviousOneWasLive`. `ADeletionKeepsAStoredSecondInWhichTwoShowsWereOnAir` is an expected failure.
