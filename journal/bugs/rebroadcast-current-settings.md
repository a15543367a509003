# A rebroadcast takes the source's current settings, not the recording's (T27-3)

- **Found by:** An independent tester (a model) of the archive's fixes. [The fix of T21-5](rebroadcast-stale-settings.md) is incomplete.
- **Symptom:** After `stage add` lowered `frame_rate_hz` to 15, `replay broadcast` of an earlier show played 94 of 188 frames. With `volume_m = [1, 1, 1]`, it cropped 55% of the points. Both exited 0 without a warning. The recording was intact.
- **Cause:** `make_target_stage` copies the source's current `StageRecord`.
- **Fix:** A rebroadcast reads up to eight evenly spaced seconds first. It raises the frame rate to that of their capture times, and extends the
  width, depth and voxel size to their frames' grids. No frame stores the volume's height, so that becomes the maximum, which crops nothing.
  This also covers old recordings, which storing the settings in an event would not.
- **Cost:** Up to eight more segment reads before the start.
- **Limits:** `color_quality` and `base_layer_cap_mbps` are the source's current ones. A higher current frame rate repeats frames, and one
  within 1% below the recorded rate is kept. Settings that lasted only between two samples are missed.
- **Tests:** `ARebroadcastKeepsTheFrameRateOfTheRecording`, `ARebroadcastKeepsTheVolumeAndVoxelsOfTheRecording`.
- **Real processes:** With all three settings lowered, a second had 15 frames of 768 points before the fix, and 30 of 1,962 after it. The recording had 30 of 1,945.
