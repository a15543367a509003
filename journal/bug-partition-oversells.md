# One network cut oversold a sold-out show

- **Found by:** An independent tester (a model) of the fix of LIVE-1
- **Symptom:** 27 viewers were admitted for a capacity of 9.
- **Cause:** A relay that was cut off with an encoder got a sum without the other side. Each viewer that it admitted found frames
  there, moved into the reserve, and freed its capacity again.
- **Fix:** A relay without frames treats a viewer that moves away like an expired session, until a registrar hears it elsewhere.
  Counting the relays in each sum was rejected: it changes a message, and one dead relay would stop all resale before a show.
- **Cost and limits:** Before a show, a moved viewer counts twice for about 6 s. As for expired sessions, a quarter of the relay's
  capacity is reused at once, and the rest after 10 minutes of the cut.
- **Tests:** `RelayWithoutFramesResellsOnlyWhatTheSumsInclude`.
- **Still open (LIVE-13):** The script admits 12 instead of 27, and so still fails. Viewers that move before the relay reports the loss
  of its source are not counted, so its capacity is resold once. `RelayResellsNothingThatMovedBeforeItNoticedThePartition` is an
  expected failure.
- **Caused by that fix, and open (LIVE-17):** Another independent tester (a model) found that a moved viewer who leaves before a registrar hears of it
  stays withheld for 10 minutes. That refuses new viewers; the earlier bug took admitted viewers' pictures, so the fix stays. No fix was attempted.
