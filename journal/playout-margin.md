# One playout margin from the measured lateness

**Problem.** The margin was the arena's largest phase, 78 to 96 ms. Its peak age on broadband was 337 to 370 ms on [our machines](baseline-large-shows.md), 260 to 270 on
another, and need be only 186. `PlayoutDelay` had eleven constants for the margin, and estimated the tail of the ages from their center: 8 times the spread of the base layers'
ages, and 20 times their change from frame to frame.

## Why 337 ms

Two kinds of server jitter fed that margin. A temporary trace of every viewer's frames, with the relay's send time in each packet, showed both.

1. **The encoder's time varies.** A relay with many viewers sends a base layer together with its detail, so the base layer's age contains the time of all layers. On real
   processes the spread (p75 minus p5) of that age was 30 ms when it left the relay, and 10 ms on the link. The simulator's encode time is constant, and there broadband
   had 217 ms. With that time doubled and multiplied by a log-normal factor (sigma 0.45), which resembles the real one, it had 326 to 332. The machine that gave 260 probably had a steadier encoder.
2. **A relay waited for layers that never came.** In heavy scenes, 2 to 14% of the frames were incomplete, since a parent relay had omitted their upper layers. `ViewerSender` waited for them until
   the viewer's deadline, and the detail of all later frames waited behind. The last layers left at an age of 141 ms at the median, but 305 at p90. The viewer took that for lateness and
   raised its delay, which moved the deadline, and so the next wait. On one run the delay on broadband climbed from 202 to 280 ms in 40 s with the new margin too.

The wait now ends after 60 ms if a later frame has its layers.

## WORLD-1: the late seconds

The guess was that the time service's tighter bound lets the margin grow up to the deadline. It is only part of the cause. The table is for world.toml without events, at `cores_32` on real
processes, with both margins in one run and the relay's wait unchanged. It counts, per 1,000 frames, why the previous frame was held beyond 400 ms.

| | Mean delay, ms | Arrived too late | Incomplete until its deadline | Decode started late | After a hidden or missing frame | Late seconds, % |
|---|---|---|---|---|---|---|
| Within 110 ms, old margin | 312 | 0.4 | 0.3 | 0.2 | 0.6 | 10.9 |
| The same, new margin | 282 | 0.4 | 0.4 | 0.2 | 0.2 | 10.2 |
| 140 ms away, old margin | 334 | 1.4 | 0.9 | 0.5 | 0.7 | 23.8 |
| The same, new margin | 329 | 1.0 | 0.7 | 0.5 | 0.6 | 21.0 |

A held frame passes 400 ms when its successor is not ready at 367, whatever the delay. The relay's wait put 7 to 11% of the frames within a decode's overrun of that age, even beside the stage. The tighter
bound had moved the deadline there. Lowering the delay helps only after a missing frame: the arena's late seconds fell from 2.3 and 0.9% to 1.3 and 0.4%.

## Design

A frame's *ready age* is when its decode would have ended without any wait for playout. Its *lateness* is the excess over the median of the last second, so a heavier scene moves the median and
leaves the distribution. Seconds are scored, not frames, so the samples are the peaks of periods of half a second, and a burst counts once. The margin is the larger of two quantiles:

- the peak that 90% of the periods exceed. A second's peak age is that of its latest frame, so a lower margin gains little, and makes every frame's display uneven;
- the peak that 3% exceed, less the 40 ms by which a frame may be late without a freeze.

It stops at a delay of 270 ms. An incomplete frame is awaited for 49 ms more, so the deadline for repairs falls only from 350 to 319 ms.

Simulated arena, 240 viewers, with the varying encode time. Bad seconds are without LTE, and differ by about 0.1 between equal designs.

| Seed | Variant | Broadband, ms | Worst other cohort but LTE | Bad seconds, % |
|---|---|---|---|---|
| 12 | Old margin | 326 | 362 | 0.45 |
| 12 | Median peak; 5% missed; at most 290 ms | 250 | 323 | 0.58 |
| 12 | No period may miss | 253 | 338 | 0.50 |
| 12 | Frames may be 55 ms late, and 92 ms apart | 250 | 317 | 0.91 |
| 12 | The lowest peak, not the median | 244 | 325 | 0.60 |
| 12 | 15 ms below even that | 241 | 321 | 0.55 |
| 13 | Old margin | 331 | 362 | 0.56 |
| 13 | 75% late; 2% missed; at most 280 ms | 248 | 328 | 0.49 |
| 13 | 75% late; 5% missed; at most 290 ms | 245 | 320 | 0.76 |
| 13 | That, with lateness from the send time, plus p90 of the send age | 252 | 334 | 0.53 |
| 14, relays stalled for up to 3% | Old margin | 330 | 363 | 0.35 |
| The same | 2% missed | 241 | 329 | 0.57 |
| The same | 5% missed | 239 | 323 | 0.63 |
| The same | 2% missed from the send time, and 10% in all | 240 | 329 | 0.55 |
| 44, a later commit | 90% late; 3% missed; at most 280 ms | 247 | 332 | 0.47 |
| The same | At most 268 ms | 247 | 323 | 0.56 |
| The same | At most 255 ms | 247 | 312 | 0.76 |

The new margin costs about 0.1 points of good seconds, mostly freezes when a link's rate drops. No cohort mean of luma moved by over 0.02 dB, nor of geometry error by over 0.2%.

**The send time does not help, and is not in the packets.** It would keep the servers' jitter from being multiplied, but nothing is multiplied any more: a frame that the encoder delays is as late as one that
the link delays. Neither use of it gained in the table, nor on real processes (301 and 298 ms on broadband, against 304 and 287). It costs 2 bytes a packet.

| Also tried | Result |
|---|---|
| Parity on broadband, so that 0.5% of the frames need a repair | 246 ms against 248 |
| Wait for a repair until 5 ms before the held frame is too old, not 17 | Late seconds on world rose from 10.9 to 14.5%, since decodes overrun |
| Key forms, or fast forms, wherever they fit the budget | 243 and 247 ms against 243: what decoding saves, the link takes |
| Hide a coarse frame at the end of its wait as freely as at the deadline | On busy Wi-Fi, 15 switches a minute against 18, but 1.6% bad seconds against 0.5 |
| Wait 70 ms for a repair after a late frame; display a frame late if its successor is incomplete; hide a frame only if the next is ready within 90 ms | Each within the noise on busy Wi-Fi: 19 to 21 switches, and 0.5 to 0.6% |
| No least margin | A move to a path that is 80 ms longer froze for 110 ms. With 15 ms it does not, and real jitter gives more anyway |
| Count a decode's whole time | A decoder that slowed fourfold raised the delay by 74 ms. It gets less detail instead, so a decode counts for at most a frame interval |
| Count only decoded frames | A base layer that was repaired after its successor's decode raised no margin. 3 of 24 seeds of `shallow_link_near_capacity` fell below 15 fps; with such frames, 1 of 60 |
| Count a stream's first frames | The stored frame that starts it set the margin for 17 s |

With a limit of 280 ms, on two fresh seeds, and on every recorded link trace (34 viewers each, seed 41). Each cell has the old margin, and then the new one.

| Arena | Broadband | Busy Wi-Fi | Narrow link | Household | Watch party | Mobile | LTE | Weak headset |
|---|---|---|---|---|---|---|---|---|
| Peak age, seed 41 | 332; 243 | 363; 329 | 356; 303 | 362; 314 | 367; 322 | 359; 306 | 364; 339 | 342; 270 |
| Seed 42 | 330; 239 | 362; 330 | 357; 308 | 353; 310 | 368; 321 | 357; 305 | 362; 337 | 341; 268 |
| Switches a minute, seed 41 | 5; 7 | 13; 23 | 6; 9 | 17; 16 | 19; 22 | 14; 14 | 54; 68 | 8; 11 |
| Seed 42 | 4; 7 | 15; 25 | 4; 7 | 14; 18 | 22; 22 | 12; 16 | 45; 52 | 8; 11 |
| Longest audio gap, seed 41 | 0; 20 | 160; 120 | 0; 20 | 80; 100 | 40; 40 | 120; 140 | 1,780; 1,780 | 0; 0 |
| Seed 42 | 0; 0 | 140; 100 | 20; 60 | 60; 60 | 80; 420 | 100; 180 | 1,200; 1,200 | 0; 0 |

| Trace | AT&T LTE | T-Mobile LTE uplink | T-Mobile UMTS | Verizon EVDO | Verizon LTE | Its uplink | Its short part |
|---|---|---|---|---|---|---|---|
| Peak age, ms | 360; 322 | 358; 309 | 367; 336 | 9,174; 9,145 | 366; 336 | 360; 324 | 365; 338 |
| Bad seconds, % | 13.9; 13.6 | 3.6; 3.7 | 39.6; 40.5 | 94.9; 95.3 | 19.8; 18.9 | 23.2; 23.6 | 16.6; 16.9 |

So switches rise, and the longest audio gap often grows by one or two packets: a shorter delay covers less of any interruption.

**Sound** now trails the playout time by 14 ms. A frame appears up to a refresh after that time, or later after a repair, so this centers their offset. It also gives audio packets 14 ms more, and holds the picture
back that much less where a device's latency decides.
