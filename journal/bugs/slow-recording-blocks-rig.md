# A recording that loads slowly stopped its rig (T31-1)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** With ASCII PLY frames of 830,000 points on two cores, or storage that takes 150 ms, viewers had no picture and no sound. The rig showed as down.
- **Cause:** `RecordingSource::read_image` waited on the rig's event loop, for a frame and for the obsolete loads that it discarded.
- **Fix:** The rig polls `prefetch_images`, which never waits. It starts the frames that are due after 1.5 times the last load's duration, and reports a load time of over four frames.
- **Cost and limits:** Four loads run at once, so slower ones skip frames. The tester's script went from 0 to 19.5 frames a second, with sound 99% of the time.
- **Test:** `RecordingSourceTest` uses the new call, so it cannot run without the fix; the script failed without it.
