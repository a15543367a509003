# Wrong missing-frame counts of verify

ARCHIVE-25. Found by an independent tester (a model) of the archive.

- **Symptom:** A lower frame rate counted as loss, and `--from` failed on a short show.
- **Cause:** One median served a whole show, and an empty range was an error.
- **Fix:** Medians are local, and empty ranges are skipped. Cost: a steady loss that lasts over 60 frames reads as a lower rate.
- **Test:** `MissingFrameCounter.FollowsAChangeOfTheFrameRate`.
- **Reproduction:** the tester's scripts passed in one run each.
