# A hold from a peer did not reach a rebuilt etcd (T22-4)

- **Found by:** An independent tester (a model) of [the fix that saves such a hold](bug-unsaved-peer-hold.md).
- **Symptom:** The only disk that outlasted a loss of etcd had the hold from a peer. The stage stayed off air, but `export` wrote the held frames.
- **Cause:** Nodes restored only their records, so the history stayed `live`, and overrode the recorder's marks.
- **Fix:** A node sends the signed state to a new route, and the control node appends it to the stored record, after a gap in the history. In that gap
  the marks decide. A `live` from a peer is appended in the same way, but only to a live record, since it shows that a hold may be missing.
  A copy of the whole record replaces the entry.
- **Rejected on reading:** Restoring it as an estimated change. That outranks every copy, so an old disk would take a live stage off air.
- **Cost and limits:** One route; a control node of an earlier release refuses it, and the node repeats it after each poll. The signature does not
  say whether the time was estimated, so it counts as exact, which may omit on-air frames from an export. In the gap of the history, an unrecorded
  start or end of the show is not listed. If the whole record arrives later, a rehearsal's first second may be listed as a show of its own.
- **Still open:** A node drops the state once etcd has a later one. If that has an exact time, the hold is missing from the history. Inserting it
  was not tried: its end is unknown, so it could hide on-air frames. `AHoldFromAPeerReachesTheHistoryBeforeALaterCommand` is an expected failure.
- **Tests:** `AHoldFromAPeerReachesARebuiltStore` failed without the fix. Also `AFinishedHoldFromAPeerIsNoLiveTimeInARebuiltStore`,
  `AHoldFromAPeerYieldsToTheRecordsOfOtherDisks`, `APeerStateNeedsASignatureAndPutsNoStageOnAir`, `AControlNodeThatRefusesAPeerStateStaysConnected`.
