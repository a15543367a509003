# Commands that matched the configuration were undone after a loss of etcd (T13-2)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** `stage live` of a stage with `initial_state = "live"` exited 0, and an older `ended` then returned. So did a removal after
  `stage add`.
- **Cause:** The rebuilt etcd already had that state, so the command stored none.
- **Fix:** `stage live` stores an undated state again if no node reports one.
- **Later:** [Command versions](command-order.md) fixed the removal.
- **Test:** `test_going_live_dates_a_live_state_from_the_configuration` failed without the fix.
