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
the link delays. Neither use of it gained in the table, nor on real processes (301 and 298 ms on broadband, against 304 and 287). It costs 2 bytes a packet. Commit `6aeb4d52` has the second use, ported to that day's code and only compiled; the next commit removes it.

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

## On real processes

These runs precede `ae739f5f`, which adds a margin for a relay's stalls. Its effect on a quiet host's ages was not measured here.

Commit `fb101104`, plus a first version of `2088fa85`, on a quiet virtual machine of 32 cores (AMD EPYC); seeds 101 and 102, one run each, all valid. The commit has many other changes since
[the baseline](baseline-large-shows.md), whose figures come from another such machine. Only the first table isolates the margin: there, on commit `8c7f452b`, a quarter of the viewers of one
cycle had each variant, and the relay still waited for omitted layers.

| Seeds 21 and 22 | Broadband, ms | Worst other cohort but LTE | Bad seconds without LTE, % |
|---|---|---|---|
| Old margin | 363, 350 | 369, 368 | 8.2, 4.8 |
| New margin, 2% missed, at most 280 ms | 317, 295 | 347, 344 | 8.8, 5.7 |

| arena.toml, `cores_32` | Baseline | Now | Aim |
|---|---|---|---|
| Peak age on broadband, ms | 337, 338, 336 | **282, 278** | 222: **missed** |
| The worst other cohort but LTE | 361, 364, 361 | **329, 328** | 325: **missed** |
| Good seconds, % | 95.4, 92.7, 93.2 | **97.3, 97.9** | 98.6: **missed** |

| Cohort | Good seconds, % | Peak age, ms | Switches a minute | Geometry error, mm | Luma, dB | Longest audio gap, ms |
|---|---|---|---|---|---|---|
| `broadband` | 98.8, 99.6 | 282, 278 | 10, 12 | 3.70, 3.62 | 32.78, 32.41 | 60, 60 |
| `busy_wifi` | 97.8, 97.9 | 329, 328 | 40, 38 | 4.04, 4.02 | 32.16, 31.55 | 200, 220 |
| `narrow_link` | 98.5, 99.2 | 323, 322 | 15, 19 | 4.05, 4.11 | 31.98, 31.52 | 160, 140 |
| `household` | 97.5, 98.8 | 322, 321 | 40, 22 | 4.03, 3.92 | 32.50, 32.06 | 120, 180 |
| `watch_party` | 98.2, 97.6 | 328, 328 | 32, 36 | 4.09, 4.14 | 32.19, 31.33 | 240, 380 |
| `mobile` | 98.4, 98.8 | 324, 323 | 27, 28 | 3.71, 3.64 | 32.66, 32.03 | 140, 260 |
| `recorded_lte` | 83.1, 84.0 | 342, 339 | 93, 76 | 4.55, 4.52 | 30.53, 30.16 | 1,040, 880 |
| `weak_headset` | 96.0, 97.8 | 292, 281 | 25, 31 | 4.55, 4.53 | 31.59, 30.87 | 80, 60 |

In the means over the seeds, no cohort lost luma against the baseline, and no geometry error rose by over 5%. **Audio gaps grew** on `broadband`, `narrow_link` and `weak_headset`, by 30 to 70 ms, and perhaps on `household`.

### Where the arena's time goes

Means over all viewers, in ms. The limit is that of broadband.

| Phase | Baseline, seed 1 | Now | Its p99 | Limit | Kind |
|---|---|---|---|---|---|
| Sensors | 89.9 | 90.6, 87.9 | 109, 101 | 89 | Waits for the slowest camera |
| Rig to encoder | 3.6 | 2.5, 3.2 | 12, 16 | 0.1 | Sends |
| Fusion and encoding | 30.7 | 31.5, 30.3 | 22, 17 and 30 for its three steps on seed 101 | 8 | Computes: about 60 ms of CPU on 8 cores |
| Backbone | 24.6 | 24.9, 27.7 | 63, 66 | 19 | Sends: 65% of the viewers at 5 ms, and 35% at 45 |
| Relay | 6.7 | 4.7, 5.1 | 24, 25; 124 before | 1.5 | Sends |
| Access link | 40.1 | 40.7, 41.5; 24 on broadband | 120, 121 | 22 | Sends |
| **Playout margin** | **84.7** | **43.5, 39.1**; 34, 25 on broadband | 112, 112 | 0 | Waits |
| Decoding | 23.8 | 24.7, 24.9 | 40, 39 | 11 | Computes; the limit is for two threads |
| Refresh | 6.7 | 6.8, 6.8 | 14, 14 | 7 | Waits for the display |
| **First displayed** | **311** | **270, 266**; 246, 239 on broadband | 334, 335 | 158 | |

The median frame reached half of the relays 13 and 18 ms after its publication, and 90% and all of them after 54 and 57, as their distance explains. The slowest 1% needed 50 and 61 ms, and 70 to 76.
The machine computed for 42% of its time, spent 10% in the kernel and 0.1% waiting for the disk, and was idle for 48%. Yet the encoders' threads waited for a CPU for 6.5 cores' worth, as long as they computed.

**What stands in the way.** With no margin at all, broadband's frames would be first displayed at a mean of 212 ms, and so peak at about 240. The aim of 222 needs faster steps, not a shorter wait:

1. Fusion and encoding are 23 ms above their limit, and their variation adds to the margin. Their wait for a CPU on a half-idle machine is not explained.
2. Decoding starts when the last layer has arrived. Starting it earlier would overlap about 7 ms with the transfer (an estimate), but needs a decoder that takes a frame in two calls. It was not built.
3. The most frequent bad seconds outside LTE are freezes at the two relay failures, which the old margin could cover, and on one seed at the cut at 22 s. They need a faster failover and smaller frames after a cut.

### world.toml without its events

| | Before, three seeds | Now |
|---|---|---|
| Good seconds of all viewers, % | 58 to 61 | 82.4, 78.8 |
| Late seconds, % | 15 to 17 | 6.8, 7.3 |
| Good seconds 140 ms away, % | 25, 47, 32 | **28, 30**; the aim of 90 is **missed** |
| Their bad seconds: late; too little detail; too few frames, % | | 35, 32; 27, 27; 8, 8 |

140 ms away, every second is good until 10 s, and 6 to 22% from 20 s on, with 2,000 viewers and three performers. The 21 relays, the encoders and the load generator then share the 32 cores. The means are 90 ms for the
sensors, 46 and 43 until the last layer is encoded, 12 in the relay, 26 on the link and 24 for decoding. With 145 ms of backbone, a frame is ready at 341 ms on average, and is late from 367 on. No margin is left to remove.
The simulator, whose nodes share no cores, had 100% there with 300 viewers and a varying encode time.

### Browsers

With `--scale cores_8 --browser-viewers 8` and without LTE, browsers had 99.2 and 98.2% good seconds, and native viewers 99.3 and 98.9%. That meets the aim of 2 points.
