# A repeated end adds off-air frames to an export (T23-1)

- **Found by:** An independent tester (a model) of the archive's fixes, as a lead.
- **Symptom:** After a restore, `stage ended` was repeated while no encoder ran. The export grew from 226 to 278 frames on a busy machine,
  and from 213 to 215 on another.
- **Cause:** The second end is dated just after the first, and the time after it has no known state. The export then uses the marks of
  encoders that learned of the end late.
- **Fix:** A stage that is off air before and after an estimated change is off air whenever that change occurred, so `StageHistory` lets its
  period inherit that. This also covers `hold` and then `ended`, `ended` and then `rehearsal`, and `stage remove`, whose tombstone `export` now reads.
  A period inherits nothing if the archive's events show a change that the record lacks, as after the restore of a backup from the middle of a show.
- **Rejected on reading:** Storing the period as an exact event, which is immutable and would hide the first second of a show that a restored record lacks.
  Inheriting from any adjacent event, since the predecessor of a lost `live` is adjacent too.
- **Failed attempt:** The first version required the period to start at the change, and so missed a change within 2 s of a show's start.
- **Cost and limits:** The rule needs the record, which keeps 512 changes. If a restored record lacks an estimated `live` that followed a hold by
  1 us, the events cannot show that, and those frames count as off air until an encoder restores the `live`.
- **Tests:** `ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir` and `AnEstimatedChangeBetweenOffAirStatesKeepsFramesOffAir` failed without the fix.
  `ARepeatedEndInARestoredRecordHidesNoLaterShow` guards the exception.
