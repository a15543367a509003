# A distant viewer stayed on a relay whose frames were too old

- **Found by:** Generated seed 771619, after other fixes changed its timing.
- **Symptom:** A viewer had no picture for 24 s. Its relay's frames arrived 252 ms old with an error of 160 ms, and a standby's would have been 45 ms younger.
- **Cause:** A standby had to report frames 1.5 intervals newer than the primary's, and its report is itself half a round trip old.
- **Fix:** A standby also gets a trial if its frames' age and its round trip predict timely frames, and the primary's do not. It wins with its first timely frame.
- **Cost:** More trials for viewers at the deadline.
- **Tests:** `DistantViewerMovesToARelayWhoseFramesAreJustInTime`, and P3 in that seed.
- **Still open (DISTANCE-2):** The reviewer of changed tests (a model) varied that test's one-way delay from 134 to 148 ms. From 140 to 146 ms, the viewer is still on
  the late relay after 30 s, without a picture. It plays if both relays are timely. Seen only on state machines, and no fix was tried. By reading, the likely cause is
  that `avoids_late_frames` adds `cost_hysteresis` to the standby's predicted age.
  `ViewerAtTheDistanceLimitMovesToARelayWhoseFramesAreInTime` is the expected failure.
