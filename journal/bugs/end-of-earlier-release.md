# An end that 0.1.0 stored hid a gap, or added a dropout (T17-6, T17-7)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** If 0.1.0 dated the end too early, `list` omitted a real gap, and a .wav export left it out and exited 0. If it dated it right, the time
  after it was a false dropout.
- **Cause:** The fix of T13-4 trusted every such end for gaps, and none for dropouts. Without a cluster time, 0.1.0 dates a change 1 µs after the previous one.
- **Fix:** An end counts for both or for neither. It is discarded if it is within 1 ms of the show's start, if media from 1 s after it is still marked on air,
  if the third second after it is recorded, or if a later recording lasts over 10 s. A recording of that length also starts its own show after five minutes.
- **Limit:** If an outage began at the early time, and only short recordings follow, the stored data equals that of a correct end which a restarted
  encoder missed (T13-4). No rule can separate the two. That case is far more common, so the gaps stay hidden. `voxcast status` does not read the marks.
- **Cost:** If an encoder missed a correct end and recorded on, the ended time before a later recording is a false gap. Each replay command of a stage
  with such an end makes up to five more requests for each read of its history.
- **Tests:** `AnEarlyEndOfAnEarlierReleaseHidesNoGapOfTheSound`, `AnEarlyEndOfAnEarlierReleaseHidesNoGapThatStartsAtIt`, `AnEarlyEndOfAnEarlierReleaseJoinsNoShows`,
  `AnEndOfAnEarlierReleaseDirectlyAfterTheStartHidesNoGap`, `EndedTimeOfAnEarlierReleaseIsNoDropout`. Expected to fail:
  `AnEarlyEndOfAnEarlierReleaseHidesNoGapBeforeAShortRecording`.
