# A partition oversells a show if viewers moved before it (T25-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** In a sold-out show of 6, a relay's viewers moved, and it was then cut off together with an encoder: 9 viewers played. Repeated cuts admitted 15.
- **Cause:** Once a registrar has released the moved entries, only the sum's `excess_count` withholds the capacity, and `ReserveTracker`
  accepts an incomplete sum that lacks it. [The fix of T14-2](trial-releases-capacity.md) releases entries sooner, so a cut 2.5 s after the move oversells too.
- **Undone fix (00f6c052):** `HiddenExcessTracker` remembered the excess that left a sum together with some of its relays, and added it back until as many relays
  were counted again, the missing ones were removed, or 10 minutes had passed. A viewer that moved while the sums were complete stayed withheld for at least 5 s.
  On real processes, 6 viewers then played instead of 9.
- **Why it was undone:** While a relay was down, a restart or brief cut of another [withheld much of an empty cluster's capacity](double-count-withholds.md).
  A dead relay also looked like a cut, so the reserve that it had in use stayed withheld for up to 10 minutes. And while a relay was down, a cut within 0.2 s of a move still resold.
- **Other attempts:** The tracker without the 5 s oversold if the cut came 0.1 or 0.2 s after the move: the registrar had heard of it, and the sum had not.
  Keeping the last complete sum's share was rejected unbuilt, since a dead relay stays in the sum for 3 s after its viewers have failed over.
- **Likely fix:** That tracker, with sums that identify their relays, which changes the protocol.
- **Tests:** These are expected failures: `APartitionAfterAMoveResellsNothing`, `EarlierMoveTest` with any delay but 0,
  `APartitionJustAfterAMoveResellsNothingWhileARelayIsDown` and `APartitionSoonAfterAnotherRelayReturnsResellsNothing`. A fix must keep
  `ViewersThatFailOverAndLeaveWhileTheirRelayIsDownReleaseTheReserve` and the test of T34-2 passing. `HiddenExcessTrackerTest` was deleted with its class.
- **Closed by** [slots with leases](../admission-slots.md), which replace the sums.
