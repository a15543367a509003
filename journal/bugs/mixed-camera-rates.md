# A 30 fps camera among 60 fps ones was unsynchronized (T8-5)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** After half of the encoder's starts, its images were 17 ms from the others'.
- **Cause:** The faster cameras' images were selected around the median, which could be an exposure that the slower camera lacks.
- **Fix:** They are selected around the slowest cameras that keep the stage's rate.
- **Cost and limits:** With rates that do not divide each other, such as 60 and 90, the selected exposures may still differ.
- **Test:** `FrameMatcherTest.FasterCamerasUseTheExposuresOfASlowerOne` failed without the fix.
