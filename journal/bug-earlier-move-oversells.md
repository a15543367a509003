# A partition oversells a show if viewers moved before it (T25-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** In a sold-out show of 6, a relay's viewers moved, and it was then cut off together with an encoder: 9 viewers played. Repeated cuts admitted 15.
- **Cause (from reading):** Once a registrar has released the moved entries, only the sum's `excess_count` withholds the capacity, and `ReserveTracker`
  accepts an incomplete sum that lacks it. [The fix of T14-2](bug-trial-releases-capacity.md) releases entries sooner, so a cut 2.5 s after the move now oversells too.
- **Fix:** None attempted.
- **Test:** `APartitionAfterAMoveResellsNothing` is an expected failure.
