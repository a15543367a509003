# A show without its end looked complete

ARCHIVE-5. Found by an independent tester (a model) of the archive.

- **Symptom:** `verify` and `export` succeeded on a fragment, and a deleted show returned from the spools.
- **Cause:** A show ended at its last manifest entry.
- **Fix:** A show includes its live time, and a deletion extends to the show's boundaries. Cost: stopping the rigs before `stage ended` leaves a gap. With one encoder down, a first version also made the uncaptured start of a show a gap, as another independent tester (a model) showed; one encoder's denial now suffices for two seconds.
- **Test:** `StageHistoryTest.AnUnreportedEndIsAGap`, `StageHistoryTest.TheStartupOfAShowIsNoGapWhileOneOfTwoEncodersIsDown`, `StageHistory.ADeletionCoversUnreportedIntervalsButNoOtherShow`.
- **Reproduction:** the tester's scripts passed in one run each.
