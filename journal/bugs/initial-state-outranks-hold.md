# After a loss of etcd, `stage add` put a held stage on air (T13-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** With `initial_state = "live"`, the stage stayed live although every disk had its hold.
- **Cause:** The fix of T9-8 lets an undated `live` outrank older copies, and took an initial state for such a command.
- **Fix:** The state of a stage that is added on air has no command time, so it outranks no copy.
- **Cost and limits:** The stage is listed as `live` until a node restores the hold.
- **Test:** `StoreRebuildTest.AnInitialLiveStateDoesNotUndoAHoldFromBeforeARebuild` failed without the fix.
- **Later (T16-2):** A tester (a model) of this fix found that an older removal won too. [Command versions](command-order.md) fixed that.
- **Later:** An off-air `initial_state` [had the same effect](initial-off-air-state.md).
