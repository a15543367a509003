# While a relay is down, a fault of another withheld capacity (T34-2)

- **Found by:** An independent tester (a model) of [the fix of T25-1](earlier-move-oversells.md), which introduced it.
- **Symptom:** One of four relays is down. Others of a sold-out show restart, or are cut off for 7 s and return. After all viewers have left,
  the cluster admits 2 to 8 viewers instead of 9. The tester saw that in 7 of 14 runs on real processes, and in 0 of 6 on the earlier build.
- **Cause:** From reading, and supported by the attempt below: a relay that changes its parent is in the sum twice until its last `RelayCountReport` expires after 3 s.
  `HiddenExcessTracker` took the return from 4 relays to 3 as a loss, which only a count of 4, `node remove` of the dead relay or 10 minutes ended.
- **Failed attempt:** Each sample had the lowest `relay_count` of the 5 s before it. The test of this bug then passed, but a show was oversold by 3 viewers
  if one relay returned and another was cut off 0.5 s later. That also raises the count by one for about 3 s, so counts alone cannot tell the cases apart.
- **Fix:** The fix of T25-1 is undone. The fix of T25-3 (a), from the same commit, stays.
- **Cost:** T25-1 is open again: a partition after a move oversells a show.
- **Test:** `ACutThatHealsWhileAnotherRelayIsDownWithholdsNothingAfterViewersLeave`, which admitted 6 of 9 before.
- **Result:** Four of four runs of the tester's two scripts admit all 9 viewers.
