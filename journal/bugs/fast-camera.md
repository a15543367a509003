# A camera faster than its stage gave an irregular frame rate

A lead of an independent tester (a model), reproduced by the developer (a model).

- **Symptom.** On a stage of 30 fps, six cameras at 60 fps gave viewers 25.8 fps, and at 50 fps gave them 50.
- **Cause.** An image half an interval after a frame was either late or started the next frame, as its jitter decided. Frames then
  mixed the cameras' exposures.
- **Fix.** `FrameMatcher` uses only the image of a faster camera that is nearest to each frame.
- **Cost and limits.** Cameras at 50 fps give 25 on that stage. The unused images still cross the venue network.
- **Test.** `FrameMatcherTest.FasterCamerasGiveTheStagesRateAndSimultaneousImages`. The same six cameras give 30.0 fps.

## Such cameras never calibrated

T4-2; found by an independent tester (a model) of this fix.

- **Symptom.** Genlocked cameras at a multiple of the stage's rate were `unsynchronized`, so `stage calibrate` failed.
- **Cause.** The mean offset from the frame times included the images between frames.
- **Fix.** Only the images that `FrameMatcher` uses count toward the offset.
- **Test.** `CameraTimingTest.JudgesAFastCameraByTheImagesNearestToTheFrames`.
