# A distant viewer stayed on a relay whose frames were too old

- **Found by:** Generated seed 771619, after other fixes changed its timing.
- **Symptom:** A viewer had no picture for 24 s. Its relay's frames arrived 252 ms old with an error of 160 ms, and a standby's would have been 45 ms younger.
- **Cause:** A standby had to report frames 1.5 intervals newer than the primary's, and its report is itself half a round trip old.
- **Fix:** A standby also gets a trial if its frames' age and its round trip predict timely frames, and the primary's do not. It wins with its first timely frame.
- **Cost:** More trials for viewers at the deadline.
- **Tests:** `DistantViewerMovesToARelayWhoseFramesAreJustInTime`, and P3 in that seed.
