# A hold from a peer did not reach a rebuilt etcd (T22-4)

- **Found by:** An independent tester (a model) of [the fix that saves such a hold](unsaved-peer-hold.md).
- **Symptom:** The only disk that outlasted a loss of etcd had the hold from a peer. The stage stayed off air, but `export` wrote the held frames.
- **Cause:** Nodes restored only their records, so the history stayed `live`, and overrode the recorder's marks.
- **Failed attempt:** A node sent the signed state to a new route, and the control node appended it to the stored record, after a gap in the history.
  The signature covers neither the command's version nor whether its time was estimated, so the store could not order the two.
  [An old state erased a later command](peer-state-erases-command.md), and [a relay's key could cause that](peer-state-version-unsigned.md).
  That was worse than this bug, so the route was removed. It also missed a hold that a later exact command had superseded.
- **Rejected on reading:** Restoring it as an estimated change. That outranks every copy, so an old disk would take a live stage off air.
- **Also open:** If the only disk has a `live` from a peer, the history stays in `rehearsal`, and `export` gave 0 of about 120 on-air frames,
  before, with and after the attempt. No test covers this case.
- **Left to try:** Sign the command version and the accuracy together with the state.
- **Tests:** `AHoldFromAPeerReachesARebuiltStore`, `AHoldFromAPeerReachesTheHistoryBeforeALaterCommand` and
  `AFinishedHoldFromAPeerIsNoLiveTimeInARebuiltStore` are expected failures.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
