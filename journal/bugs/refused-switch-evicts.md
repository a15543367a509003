# LIVE-5, CLIENT-3, PAGE-6: a refused stage switch stopped the current stage

- **Found by:** An independent tester (a model) of the live core, and those of the clients and the pages
- **Symptom:** A switch answered `Full`, or to a name over 64 bytes, left the viewer without a picture.
- **Cause:** Only three refusals returned to the admitted stage. Switches to a higher cap also took the failover reserve.
- **Fix:** `Full`, `SessionLimit` and an oversized name return too. A higher cap must fit outside the reserve.
- **Cost and limits:** Fewer viewers of a sold-out show can switch to a higher cap.
- **Tests:** `SwitchToAFullStageOrAnOversizedNameKeepsTheStage`, `SwitchToAHigherCapDoesNotUseTheFailoverReserve`. Both scripts
  pass.
