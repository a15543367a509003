# On a nearly full disk, a restart erased the gap of lost seconds

**Found by** an independent tester (a model) of the [spool's fixes](spool-limits.md). With under 1 GiB free on the encoders, the archive down
for 22 s and a restart of the encoders, `verify` and `export` exited 0 on the rest of the show.

**Cause.** The list of dropped seconds was refused by the same reserve as the segments. Seconds that were only in memory were never on that list.
The archive then took the loss for time without a capture.

**Fix.** Files directly in a `FileDisk`'s root may use the reserve. A second joins the list when its write fails, so a crash is covered too, and a
node that stops waits for the list.

**Tests.** `AFileInTheRootMayUseTheReservedSpace` and `SecondsThatAFullDiskRefusedStayAGapAfterACrash`, which failed without the fix. Both forms of the script pass.

**Limit.** A disk without a free block keeps no list, and a crash loses the entries of the seconds that had no write attempt yet.
