# A dummy point in an empty frame misplaced a recording (T31-5)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** A first frame with only the point (0, 0, 0) put the performer 1.75 m off center, or shrank it fivefold.
- **Cause:** Strays are judged within each frame, so a lone point entered the bounds.
- **Fix:** Frames with one point count only if no measured frame has more.
- **Cost and limits:** None.
- **Test:** `ADummyPointInAnEmptyFrameDoesNotMoveTheRecording` failed without the fix, and so did the script.
