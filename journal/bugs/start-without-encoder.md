# A show that went live without an encoder had no gap (T17-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** The encoders started 8 s after `stage live`. The show began there, and `list`, `verify` and `export` reported no loss.
- **Cause:** `IdleDetector` took an empty spool as proof that the rigs had captured nothing, even if its encoder had been down.
- **Fix:** Each spool keeps the seconds in which its encoder ran the stage. An unrecorded start is idle only if the encoders together ran in all but two of its
  seconds. That also covers encoders that were paused or had not heard of the command.
- **Rejected:** Making every unrecorded start a gap. Starting the rigs after `stage live` is ordinary use, and loses nothing.
- **Limits:** Five minutes without a recording still separate shows, since a cluster may be shut down overnight with a live stage. A command that no node
  could date needs no encoder, since no rig answered either. An encoder cannot tell a cut-off rig from a stopped one. With an encoder of 0.1.0, the old rule applies.
- **Cost:** If rigs and encoders both start after `stage live`, or every encoder restarts before the rigs start, the wait is a gap although nothing was captured.
  So is [a stalled `stage live`](stalled-live-command.md).
- **Tests:** `UnrecordedStartTest`, `EncoderNodeTest.RecordsItsUptimeWithoutRigsUntilTheStageEnds`.
