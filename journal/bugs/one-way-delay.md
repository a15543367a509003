# A one-way delay made late frames look young

DISPLAY-1, found by an independent tester (a model) of the display; W1 and W2, which the developers had accepted; and the rest of LIVE-7.

**Symptom.** With a constant delay of 420 ms from a rig or to a relay, every frame was displayed about 470 ms old and reported as 260. A viewer
behind a download's queue could do the same. And one encoder's slow link widened every viewer's error until nothing was displayed.

**Cause.** Nodes took a steady round trip as symmetric and claimed an error of 3 ms, nobody counted the rig's clock, and a viewer assumed at most
100 ms of asymmetry after a statistical probe. The error was summed along the timebase's tree, which is not the path of the media.

**Fix.** P2 needs only an upper bound on the clock that stamped the frame. `protocol/capture_clock.h` carries one from the rigs through the encoder and
the relays, between monotonic clocks, and each hop adds the delay of its requests. `ViewerClock` adds the last hop. The probe and the timebase's error
are gone. The timebase also looks beyond a source with a slow link, since nodes that could not measure it drifted apart.

**Rejected.** Strict bounds along the timebase's tree. They either inherit a slow reference's error, or allow two references, and then a rig and a relay
that follow different ones both claim a small error.

**What failed first.** A relay took the bound of its current path. When a region lost its encoders and was fed through another, 80 ms longer, distant viewers
had no picture: `new_primaries_fill_link` failed 7 of 12 seeds. The earlier bound still holds for the same rigs, so relays now keep it: 0 of 12.

**Cost.** The way back to the stage counts against the 400 ms, less 12 ms. Simulated, viewers play at a round trip of 290 ms to the stage and fail P5 at
310 ms; they used to play at about 380 ms to the relay plus 540 ms from it to the stage, though not at both. A region 40 ms away has 26 ms less time for queues.
Bad seconds on 12 seeds rose from 14.6% to 19.8% in `download_near_deadline`, from 11.0% to 11.6% in `downloads`, and from 5.5% to 6.5% in `venues`; `downloads` fails 4 seeds instead of 2.

**No fix for distance.** A symmetric round trip of 400 ms and a one-way delay of 400 ms give every node the same observations. In the second case the
frames are late, so a client that keeps P2 must drop them in both. Only a second time source, such as GPS, could help; [the servers now use one](../time-service.md). `distant_region`,
`viewers_far_from_relays` and `relays_far_from_stage` are therefore expected failures of P5, and still check P1 and P2. Generated
seeds 1100, 5379 and 771619 have viewers at a round trip of 295 to 300 ms, and fail P5; so does `downloads` 771023. [The test review](../test-review.md#new-expected-failures) checks that attribution.

**The bound is tight** (DISTANCE-1). A frame's provable age is its real age plus the fastest recent request on each hop, once. With a bound in each frame, the
16 ms margin for the rigs' clocks fell to 2 ms. Viewers near the stage gained up to 14 ms, and distant ones 2 ms, since their relays had already deducted 12.
Seed 771619 now passes. `relays_far_from_stage` with only its broadband cohort, a 20 ms access round trip and other backbone delays, on seeds 1 to 3:

| Round trip to the stage, ms | 280 | 290 | 300 | 310 | 320 | 330 | 340 |
|---|---|---|---|---|---|---|---|
| Frames a second, before and after | 29.8; 29.8 | 29.3; 29.5 | 27.9; 28.1 | 29.6; 29.6 | 27.9; 28.6 | 10.0; 13.2 | 0.1; 0.3 |
| Bad seconds, % | 0; 0 | 5.9; 1.3 | 81; 67 | 100 | 100 | 100 | 100 |

At 330 ms, the camera's 45 ms, the display's 14 ms and the margin leave 9 ms for encoding, jitter, decoding and the next refresh. No client could pass 355 ms.
The slowest viewers of the three files have round trips of about 350, 355 and 520 ms.

**The reported age** is the midpoint of what the round trips allow, so under a one-way delay of 280 ms it was 194 ms for a true 334. By the same argument, no better estimate
exists. Reporting the upper bound would overstate every age on a symmetric path by as much.

**What the bound assumes.** Monotonic clocks drift by at most 500 ppm. Its other assumptions ended when [each frame got its own bound](rise-on-another-path.md).

**Tests.** `OneWayDelayTest` and `ClockErrorTest` measure true ages with the production classes on every hop.
`TimebaseTest.NodesStayTogetherWhileTheReferenceHasASlowLink` covers the choice of source.
