# A rebroadcast takes the source's current settings, not the recording's (T27-3)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix of T21-5](bug-rebroadcast-stale-settings.md) is incomplete.
- **Symptom:** After `stage add` lowered `frame_rate_hz` to 15, `replay broadcast` of an earlier show played 94 of 188 frames. With `volume_m = [1, 1, 1]`, it cropped 55% of the points. Both exited 0 without a warning. The recording was intact.
- **Cause:** `make_target_stage` copies the source's current `StageRecord`.
- **Fix:** None. It was found too late for an attempt.
- **Test:** `ARebroadcastKeepsTheFrameRateOfTheRecording`, an expected failure. It does not cover `volume_m`.
