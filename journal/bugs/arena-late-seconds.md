# The arena's late seconds, and a viewer at 3 fps (ARENA-1)

- **Found by:** A developer's [load tests](../correctness-cost.md#the-later-fixes).
- **Symptom:** Up to twice as many viewer-seconds had a frame that stayed on screen beyond 400 ms.
- **Cause:** With a bound on each frame's age, the margin for the rigs' clocks fell from 16 to 2 ms. A frame could then wait for a repair until its
  predecessor was too old.
- **Fix:** That wait ends one refresh before the displayed frame is 400 ms old. The simulated arena has 42 late seconds on d261dba, 61 on 52c9b59 and 33 now.
- **Cost and limits:** Near the deadline, a repair has up to 14 ms less time.
- **Test:** `WaitsForARepairOnlyWhileTheDisplayedFrameIsYoungEnough` failed without the fix.

On real processes, with 600 viewers on 32 cores, in alternating runs that all met every required criterion. The host was busy in the last one.

| | 52c9b59 | With this and the fixes of [rate control](slow-egress-recovery.md) |
|---|---|---|
| Late viewer-seconds | 285, 281, 241 | 143, 144, 210 |
| Good seconds, % | 96.2, 96.8, 97.2 | 97.3, 97.1, 96.5 |
| Lowest frame rate in the required cohorts | 21.5, 22.5, 19.5 | 22, 21.5, 21 |
| Longest recovery there, ms | 1,023, 1,346, 1,546 | 1,615, 1,394, 1,139 |
| Relays, mean cores | 2.65, 2.65, 2.60 | 2.72, 2.63, 2.63 |

## ARENA-1 (open)

The failure did not recur, but the last run shows a probable cause. The harness lacked layers of 237 frames that decoding viewers displayed, and
such a frame counts as lacking base quality. Five viewers, all of them decoding ones, had 14 such seconds around a relay's pause, up to four in a row, while they
displayed 28 to 31 frames a second. The failed run had 7 such seconds.

The harness records detail only from the root relays of each region, and base layers from the encoders. With 10 relays, 4 encoders and two relays paused every 6.5 s, on 6 overloaded cores, 36 displayed
frames lacked their recorded detail (0.05%; 0.12% before the changes to the backbone). For all of them the recording had the base layer alone, while viewers of one or two relays displayed four to six layers, at most
0.3 s in a row and mostly within a second after a pause began or ended. So those relays had detail of a stream that none of the harness's sources forwarded. Whether they took it from an encoder themselves, or the harness was
changing its source, was not determined.

A decoding viewer's frame is then scored as lacking base quality, since its checksum cannot be verified. That is the likely ARENA-1, and no fault of the product; the run with 3.5 fps itself cannot be checked.
It is not fixed. A subscription to every relay or to the encoders' fine layers would change the load under test, and scoring unverified frames as good would weaken the check.
