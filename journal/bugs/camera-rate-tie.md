# Cameras at 1.5 or 2.5 times the stage's rate gave double images (T8-4)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** With 30 fps cameras on a 20 fps stage, half of the frames fused two exposures.
- **Cause:** Since the [fix for fast cameras](fast-camera.md), two images were equally near to a frame, and jitter made each rig choose
  its own.
- **Fix:** The earlier image wins a tie, and the first image of an exposure decides for all cameras. A first version then discarded both
  images at 111 fps on a 20 fps stage; the second is now used whenever the first was not.
- **Cost and limits:** Such a stage runs above its configured rate: 30 fps for both 30 on 20 and 60 on 24.
- **Test:** `FrameMatcherTest.GenlockedCamerasGiveSimultaneousImagesAtAnyRate` failed without the fix.
- **Also:** Such cameras were `unsynchronized`, since their offset was taken against the stage's interval alone.
  `CameraTiming.JudgesGenlockAtARateThatIsNoMultipleOfTheStages` failed without that fix.
- **A fault of that fix (T16-4):** It used the camera's own interval, so one 45 fps camera among 30 fps ones was healthy, as a tester (a model) found. It now
  uses the spacing of the frames (`ReportsAFasterCameraThatMatchesOnlyEverySecondFrame`).
