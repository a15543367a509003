# A partition oversold a show if viewers had moved before it (T25-1, partly open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** In a sold-out show of 6, a relay's viewers moved, and it was then cut off together with an encoder: 9 viewers played. Repeated cuts admitted 15.
- **Cause:** Once a registrar had released the moved entries, only the sum's `excess_count` withheld the capacity, and `ReserveTracker`
  accepted an incomplete sum that lacked it. [The fix of T14-2](bug-trial-releases-capacity.md) released entries sooner, so a cut 2.5 s after the move oversold too.
- **Fix:** `HiddenExcessTracker` remembers the excess that leaves a sum together with some of its relays, and adds it back until as many relays
  are counted again, the missing ones are removed, or 10 minutes have passed. A viewer that moves while the sums are complete stays withheld for at least 5 s.
- **Failed attempt:** The tracker alone still oversold if the cut came 0.1 or 0.2 s after the move: the registrar had heard of it, and the sum had not.
  Keeping the last complete sum's share was rejected unbuilt, since a dead relay stays in the sum for 3 s after its viewers have failed over.
- **Result:** On real processes, 9 viewers played before the fix and 6 after it.
- **Cost and limits:** A moved viewer counts twice for about 6 s instead of 3. A dead relay looks like a cut: the reserve that it had in use stays withheld
  for up to 10 minutes unless it reappears in other reserves, and so does a viewer that moves within 3 s of the death and leaves within 5 s.
  From reading, a partition of over 10 minutes and a relay that restarts inside it still resell, as the manual says.
- **Open:** While another relay is down, a cut in the 0.2 s between the registrar's release and the next sum still resells. Retaining those moves too
  would withhold for every viewer that moves and leaves within 5 s, which is [an earlier bug](bug-trial-releases-capacity.md).
- **Side effect:** Seed 771766 first failed with an eviction. That was [a false report of the check](bug-refused-trial-counts-as-eviction.md).
- **Tests:** `APartitionAfterAMoveResellsNothing`, the former expected failure, `EarlierMoveTest`, `HiddenExcessTrackerTest` and
  `ViewersThatFailOverAndLeaveWhileTheirRelayIsDownReleaseTheReserve`. `APartitionJustAfterAMoveResellsNothingWhileARelayIsDown` is an expected failure.
