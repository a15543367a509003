# One network cut oversold a sold-out show (LIVE-13, LIVE-17)

- **Found by:** An independent tester (a model) of the fix of LIVE-1
- **Symptom:** 27 viewers were admitted for a capacity of 9.
- **Cause:** A relay that was cut off with an encoder got a sum without the other side. Each viewer that it admitted found frames
  there, moved into the reserve, and freed its capacity again.
- **First fix:** A relay without frames treated a viewer that moved away like an expired session. It missed viewers that moved before the
  relay noticed the cut (LIVE-13: 12 admitted). Another tester found that a viewer who moved and left at once stayed withheld for 10
  minutes without any cut (LIVE-17). Frames were the wrong evidence in both.
- **Fix:** The sums count their relays, in a message of its own so that older nodes still connect. Every moved viewer is withheld, without
  the reused quarter, until a registrar hears it elsewhere or the sums have included every relay for 10 s.
- **Cost:** A moved viewer counts twice for about 6 s instead of 3. While a relay is down, or runs an older release, a viewer who moves and
  leaves within those seconds stays withheld for up to 10 minutes: a dead relay and one beyond a cut look the same. [A later fix](trial-releases-capacity.md) removed the first cost, and [part of the second](departed-viewers-stay-withheld.md). Two small datagrams a
  second in each direction of an active backbone link.
- **Tests:** `MovedViewerTest`, `RelayResellsNothingThatMovedBeforeItNoticedThePartition` and
  `RelayWithoutFramesResellsTheSeatsOfViewersThatMovedAndLeft`. The last two were expected failures.
