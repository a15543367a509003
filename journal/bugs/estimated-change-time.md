# Stage changes with an estimated time rewrote the history (T5-1, T5-2, T5-3)

- **Found by:** An independent tester (a model) of the fix of ARCHIVE-26.
- **Symptom:** T5-1: after an uplink outage and a restart, `stage ended` before the venue returned made the outage off air, so `export` omitted it.
  `stage live` exported a rehearsal. T5-2: after `control --recover`, an earlier `rehearsal` took a live stage off air. T5-3: after a loss of etcd or an
  upgrade, `stage ended` or `stage rehearsal` split the last show at its last `live`.
- **Cause:** An estimated time is only a lower bound, but the list of changes did not mark it, so the archive took it as exact. A merge let the estimated
  state outrank every copy, and put the restored changes after it.
- **Fix:** Each change has a `TimeAccuracy`. The period after an estimated change corrects no mark of a segment. A start that it implies is an
  `EstimatedStart` event, which takes effect at the first unrecorded second, since no node ran at the time of the command. A merge marks an estimated
  change as superseded if it restores a change that preceded it. The change outranks only a copy that lacks it. `command_id`, the control node's
  wall time, distinguishes two commands that have the same estimated time on either side of a loss of etcd.
- **Rejected:** Starting the show at the next exact change, which would join two shows whenever `stage live` has an estimated time.
- **Cost:** Two more JSON values for each estimated change, and a new kind of event, which earlier releases ignore. A hold with an estimated time does not
  correct the marks of an encoder that missed it. `delete` does not reach spooled seconds beyond an estimated start. If nodes did record during the
  command, because the operator could reach none, the show starts only at the next gap.
- **Later:** If the earlier show had a gap after the estimated time, the next show [started there](estimated-show-start.md).
- **Tests:** `AChangeWithAnEstimatedTimeOverridesNoMarkOfTheRecorder` (T5-1), `AnEstimatedChangeOutranksOnlyACopyThatLacksIt` (T5-2),
  `AnEstimatedChangeBeforeARestoredLiveSplitsNoShow` and `AnEstimatedStartTakesEffectAtTheFirstUnrecordedInterval` (T5-3).
