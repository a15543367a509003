# A repeated end adds off-air frames to an export (T23-1)

- **Found by:** An independent tester (a model) of the archive's fixes, as a lead.
- **Symptom:** After a restore, `stage ended` was repeated while no encoder ran. The export grew from 226 to 278 frames on a busy machine,
  and from 213 to 215 on another. With a hold during an outage of the uplink, it gained the whole hold: 404 frames, and exit status 0.
- **Cause:** The second end is dated just after the first, and the time after it has no known state. The export then uses the marks of
  encoders that learned of the end late.
- **Failed attempt:** `StageHistory` treated a stage that was off air before and after an estimated change as off air throughout, unless the archive's
  events showed a change that the record lacked. The events cannot show a lost `live` at the same estimated time, so
  [a restored show exported nothing](restored-show-off-air.md). The attempt was undone.
- **Rejected on reading:** Storing the period as an exact event, which is immutable and would hide the first second of a show that a restored record lacks.
  Inheriting from any adjacent event, since the predecessor of a lost `live` is adjacent too.
- **Rejected on reading:** Inheriting only from `ended` to `ended`, which leaves the hold in. Comparing capture times with the command's wall time,
  since the cluster time leads that by seconds after each restart, and the end of an ordinary show would be omitted.

## Fix

An off-air state with an exact time lasts until there is evidence that the stage may have gone live: a change to `live`, a change whose new
state is unknown, or an initial state of `live`. The failed attempt had that rule but not the evidence. So each estimated change is now an event at once,
as an empty period, which earlier releases ignore. A lost `live` then differs from the command that took its time. The rule reads only events,
so it also holds after `stage remove`, and after the record has dropped its oldest changes.

That alone left a second leak, found while attacking the fix: an estimated `live` is dated 1 us after the hold too, and ended it there. Its time is only a
lower bound, so the reader follows the recording from the hold on, until a recorder marks a capture as off air or three seconds are missing. In an
ordinary show that reads one segment.

| Real processes, shared machine: frames of a 13 s hold in the default export | 0.2.0 | Now |
|---|---|---|
| `stage ended` while no node runs | 404 | 0 |
| `ended`, `rehearsal` and `live` while no node runs | 404 | 0 |

- **Cost:** One event for each estimated command. If a restore lost an estimated `live` that 0.2.0 stored, and an estimated off-air command took its time,
  nothing shows that `live`. That show needs `--include-off-air`, and `export` says so.
- **Not covered:** A hold that is itself estimated, while a cut-off venue keeps recording: only a lower bound of its time is known, and ordinary shows continue
  past that. [T22-4](peer-hold-not-restored.md) is the opposite conflict, an exact `live` against off-air marks. Letting the marks win would omit every show
  whose encoders missed its `live`. Both need frames that name the command in force.
- **`frames` and `follow`** still list off-air frames. They print hashes, not media, and are the record of what P4 covers.
- **Tests:** `ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir` and `AnEstimatedChangeBetweenOffAirStatesKeepsFramesOffAir` were expected failures.
  `AHoldLastsExactlyUntilAnEstimatedChangeToLive` tries all 64 sequences of three estimated commands, with each rollback. `MissedHoldTest` covers the readers.
