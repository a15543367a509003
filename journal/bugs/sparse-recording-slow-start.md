# A sparse RGB-D recording took minutes to start (T35-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** `up --recording` with 2,400 large images of few valid pixels had not started after 150 s.
- **Cause:** The [fix of T20-5](scaled-recording-is-cropped.md) limited the valid points that it measures, but the cost is in the decoded pixels.
- **Fix:** An RGB-D frame counts as at least a million points, and a PLY frame's invalid points count.
- **Cost and limits:** At most 50 RGB-D frames are measured, besides the first 12.
- **Test:** `MeasuresFewFramesOfASparseRecordingThatIsCostlyToLoad` failed without the fix, and so did the script.
