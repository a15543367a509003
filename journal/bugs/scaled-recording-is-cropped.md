# A recording that is scaled to fit is cropped (T20-5, narrowed)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** Viewers lacked the top 0.30 m of a performer during a jump.
- **Cause:** `place_recording` measured 12 frames.
- **Fix:** Unless the unit is set, it measures every frame, or as many evenly spaced ones as have 50 million points.
- **Cost and limits:** `voxcast up` with 240 frames of 200,000 points printed the recording's size after 5.3 s instead of 2.7 s (one run each, on a shared machine).
  A restarted rig returns that much later. Larger recordings are still sampled: at this rate, a billion points would exceed the 60 s that `up` waits for a rig.
- **Test:** `ScalesARecordingToFitEveryFrame` failed without the fix. `ScalesALargeRecordingToFitEveryFrame` is an expected failure.
