# A show that started while no node ran had wrong limits (ARCHIVE-26, T9-2, T9-4, T9-9)

- **Found by:** Independent testers (models) of the stage history and of the operator's tools.
- **Symptom:** (1) If the encoders' last report to etcd preceded a gap of the earlier show, the next show started at that gap. (2) After a restore or an upgrade,
  `stage live` took the last second of the ended show, which `delete` then removed. (3) Seconds that the spools lost at the start of such a show were no gap,
  nor was its missing end after two such commands. A backup taken during it restored it as off air, since no event closed the ended period before it.
- **Cause:** The estimated time is only a lower bound. (2) It counted as exact after an exact end, although encoders record for a second beyond the end.
  (3) Live time with an estimated start began at its first recording, and a change 1 µs after another had no period.
- **Fix:** An `EstimatedStart` also has the command's wall time, and the earlier show keeps every recording that ended before it. If an archive node records an
  earlier second while it knows of the command, or a later exact change precedes that time, the clock was ahead, and a second event overrides it.
  (2) A change within 2 s of the end is an `EstimatedStart` too. (3) The live time starts at the lower bound, and is a gap until the encoders deny capturing it.
- **Cost:** With an encoder down, the time from that bound to the first capture is a gap, as it is after an exact `stage live`.
- **Still open:** The change keeps its early time, since running nodes ignore a hold that is dated in the future. So an unreported end of the earlier show [was no gap](undated-show-limits.md).
  Extending its live time to the wall time would make the downtime of every such show a gap. With a wrong wall clock too, (1) remains.
- **Tests:** `AnEstimatedStartIsAfterAGapOfTheEarlierShow`, `TheWallTimeOfAnEstimatedStartSelectsAmongGaps`, `AWallClockThatIsAheadJoinsNoShows`,
  `AnEstimatedLiveDirectlyAfterTheEndTakesNoSecondOfTheEndedShow`, `AnUnrecordedStartAfterAnEstimatedLiveIsAGapUntilItIsIdle`,
  `AnUnreportedEndAfterTwoEstimatedChangesIsPartOfTheShow`, `AnEstimatedLiveClosesTheEndedPeriodOfARestoredRecord`.
