# A distant viewer stayed on a relay whose frames were too old

- **Found by:** Generated seed 771619, after other fixes changed its timing.
- **Symptom:** A viewer had no picture for 24 s. Its relay's frames arrived 252 ms old with an error of 160 ms, and a standby's would have been 45 ms younger.
- **Cause:** A standby had to report frames 1.5 intervals newer than the primary's, and its report is itself half a round trip old.
- **Fix:** A standby also gets a trial if its frames' age and its round trip predict timely frames, and the primary's do not. It wins with its first timely frame.
- **Cost:** More trials for viewers at the deadline.
- **Tests:** `DistantViewerMovesToARelayWhoseFramesAreJustInTime`, and P3 in that seed.
- **Second find (DISTANCE-2):** The reviewer of changed tests (a model) varied that test's one-way delay from 134 to 148 ms. From 140 to 146 ms, the viewer stayed on
  the late relay without a picture. It was seen only on state machines.
- **Its cause:** The standby's predicted age had to be 10 ms under the limit for a certain display, although frames up to 17 ms over it are displayed if a refresh follows soon.
- **Its fix:** The standby's frames may be that much over the limit, if they are 10 ms younger than the primary's. Its trial also wins with a frame that the primary has
  not delivered. Removing only the 10 ms left 145 to 147 ms failing.
- **Its test:** `ViewerAtTheDistanceLimitMovesToARelayWhoseFramesAreInTime`, for every delay from 134 to 149 ms. At 150 ms, the better relay freezes too.
