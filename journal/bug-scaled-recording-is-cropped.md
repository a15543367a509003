# A recording that is scaled to fit is cropped (T20-5, open)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** Viewers lacked the top 0.30 m of a performer during a jump.
- **Cause:** `place_recording` measures 12 frames.
- **Fix:** None attempted yet. Measuring every frame would delay a rig's start by the time to read the recording.
- **Cost and limits:** None.
- **Test:** `ScalesARecordingToFitEveryFrame` is an expected failure.
