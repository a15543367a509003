# One fast camera that dropped images disturbed the others (T10-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** At 5% drops, a tenth of the frames lacked a healthy camera or mixed exposures.
- **Cause:** The [fix of T8-5](mixed-camera-rates.md) took the interval after a drop for the rate of a slower camera.
- **Fix:** A camera's interval is the lower quartile of its last 15.
- **Cost and limits:** A lower rate is followed after four images. At first it took 12, a freeze of 450 ms that another tester (a model)
  found (T16-6; `FollowsACameraThatFallsToTheStagesRate`).
- **Test:** `FrameMatcherTest.AFastCameraThatDropsImagesDoesNotDisturbTheOthers` failed without the fix.
- **Script:** It passed twice. In a third run beside several other clusters, 34 of 600 frames lacked a camera and none was mixed; that was not traced.
