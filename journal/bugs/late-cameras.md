# Cameras that started after the sound left no reported loss

- **Found by:** A review (a model) of the fix of [T17-5](sound-hides-dropout.md).
- **Symptom:** With a separate sound source, a show whose cameras started late had no gap or dropout, and `export` exited 0.
- **Cause:** Frames were due only from the first frame on. After an earlier show, any time until the next frame counted as startup.
- **Fix:** Frames are due from the first sound if they start over 2 s after it, and the startup after ended time is limited to the same 2 s.
- **Cost:** Such a show needs `--allow-gaps`. A delay of up to 2 s is not reported, since rigs need time to start in every show.
- **Tests:** `CamerasThatStartLongAfterTheSoundLeaveADropout`, `CamerasThatStartShortlyAfterTheSoundLeaveNoDropout`,
  `OnlyTheOnAirPartOfALateStartOfTheCamerasCounts`, `AnAdjacentEarlierShowHidesNoLateStartOfTheCameras`.
