# A repeated end adds off-air frames to an export (T23-1, open)

- **Found by:** An independent tester (a model) of the archive's fixes, as a lead.
- **Symptom:** After a restore, `stage ended` was repeated while no encoder ran. The export grew from 226 to 278 frames on a busy machine,
  and from 213 to 215 on another.
- **Cause:** The second end is dated just after the first, and the time after it has no known state. The export then uses the marks of
  encoders that learned of the end late.
- **Failed attempt:** `StageHistory` treated a stage that was off air before and after an estimated change as off air throughout, unless the archive's
  events showed a change that the record lacked. The events cannot show a lost `live` at the same estimated time, so
  [a restored show exported nothing](bug-restored-show-off-air.md). The attempt was undone.
- **Rejected on reading:** Storing the period as an exact event, which is immutable and would hide the first second of a show that a restored record lacks.
  Inheriting from any adjacent event, since the predecessor of a lost `live` is adjacent too.
- **Left to try:** Inherit only from `ended` to `ended`, where a lost `live` leaves an estimated start. No tester was left to check it.
- **Tests:** `ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir` and `AnEstimatedChangeBetweenOffAirStatesKeepsFramesOffAir` are expected failures.
  `ARepeatedEndInARestoredRecordHidesNoLaterShow` and `AnEstimatedChangeAtTheTimeOfALostLiveStateHidesNoShow` guard a later fix.
