# A repeated end adds off-air frames to an export (T23-1, open)

- **Found by:** An independent tester (a model) of the archive's fixes, as a lead.
- **Symptom:** After a restore, `stage ended` was repeated while no encoder ran. The export grew from 226 to 278 frames on a busy machine,
  and from 213 to 215 on another.
- **Cause:** The second end is dated just after the first, and the time after it has no known state. The export then uses the marks of
  encoders that learned of the end late.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir` is an expected failure.
