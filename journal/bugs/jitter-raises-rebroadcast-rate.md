# Jitter raised a rebroadcast's frame rate (T35-4)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** With 2 ms of camera jitter, a 30 fps show was rebroadcast at up to 31.25 fps.
- **Cause:** The [fix of T27-3](rebroadcast-current-settings.md) measured the rate from as few as two frames of a partial second.
- **Fix:** A second counts only if its frames span 490 ms.
- **Cost and limits:** A shorter recording takes the source's current rate.
- **Test:** `JitterInAPartialSecondDoesNotRaiseTheFrameRateOfARebroadcast` failed without the fix.
