# A second recorded after an estimated end adds a false gap (T5-6)

- **Found by:** The developer (a model) of [the fix for estimated ends](undated-show-limits.md), in one run of a script.
- **Symptom:** A starting encoder recorded a second under its cached `live`, so 21 s of downtime became a gap.
- **Cause:** Only an [exact end](recording-after-end.md) excuses unrecorded time.
- **Narrowed:** An estimated end that [repeats an exact one](repeated-end-changes-export.md) now excuses it too.
- **Rejected on reading; no fix was built:** Two histories leave the same data. In one, the encoders stop at 20 s, the command runs at 30 s, and an encoder
  records second 40 before it reads etcd. In the other, the venue is cut off, its encoder crashes at 20 s and records second 40 on air, and the
  command runs at 41 s on a control node whose wall clock is 11 s behind the cluster time. Two quick restarts of a cluster cause such a lead.
  Seconds 20 to 39 are a real gap in the second history, so a rule that uses the command's wall time, or the length of the last recording, replaces
  a false gap with a hidden one. An encoder that records nothing until etcd answers would lose every show that it starts without etcd.
- **Test:** `ASecondThatIsRecordedAfterAnEstimatedEndAddsNoGap` is an expected failure.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug for new recordings.
