# A restored show exported no frame after `stage ended` (T32-2)

- **Found by:** An independent tester (a model) of [an attempt at T23-1](repeated-end-changes-export.md). No release had the bug.
- **Symptom:** `stage rehearsal` and `stage live` ran before the nodes started. A backup from that show exported 327 frames after its restore,
  and none after `stage ended`.
- **Cause:** The restore drops the `live`, and the new command got the same estimated time. The history then seemed complete, and off air throughout.
- **Fix:** The attempt was undone, so the recorder's marks decide after every estimated change.
- **Cost:** T23-1 was open again, until estimated changes became events.
- **Test:** `AnEstimatedChangeAtTheTimeOfALostLiveStateHidesNoShow` failed without the fix.
