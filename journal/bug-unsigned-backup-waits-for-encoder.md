# A backup of 0.1.0 restores its stages only once an encoder runs (T11-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Until then, a held stage has its `initial_state`, so a waiting audience got up to 29 frames. A `stage live` before then is
  undone.
- **Cause:** A node passes on an unsigned record only once the cluster time shows that its change time is not in the future, and only an
  encoder starts that time.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `AnUnsignedHoldIsRestoredBeforeAnEncoderStarts` is an expected failure.
