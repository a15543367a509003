# A shorter delay without gaps in the sound

[The margin from measured lateness](playout-margin.md) left broadband at a peak age of 280 ms, and made audio gaps 30 to 70 ms longer. The largest step since is
[real-time priority](real-time-priority.md). This entry has the others, and the result.

## Audio gaps
On broadband, every gap was at a relay's failure. Audio reaches a viewer about 100 ms before it is due, and a failover takes the overdue time, a probe and a request.

| Option | Verdict |
|---|---|
| Sound trails the picture by more than 14 ms | Rejected: it trades lip sync |
| Audio from the standby relay all the time | Rejected on paper: it doubles a relay's sessions with media |
| A trial without the probe | Rejected on paper: every jitter peak would reserve capacity on another relay |
| **The viewer fetches overdue packets from a standby** | One round trip, no state in the relay, and no traffic while packets are on time |

Simulated arena, 200 viewers, seed 1. The longest gap went from 20 to 0 ms on broadband and weak headsets, and from 40 to 20 ms on narrow links. On real processes, broadband and weak headsets then had none, and narrow links 40 ms.
A gap behind a queue in the access link remains, since no packet can overtake that queue.

The same commit stopped the encoder's varying time from counting as a relay's stalls, which lengthened both the margin and the wait before a failover. A relay now reports the lesser of its frames' jitter and its audio's.

## The last milliseconds
Simulated: 60 broadband viewers, an encoder of 17 ms with a log-normal variation, seed 1.

| Change | Peak age, ms | Longest audio gap, ms |
|---|---|---|
| None | 230 | 0 |
| **Four rows of parity on each large block** | 226 | 0 |
| A least margin of 4 ms, not 15 | 226 | 60 |
| Both | 220 | 20 |
| Both, with 10% of the periods missed and a faster decrease | 219 | 20 |

- **Spare parity.** With 0.1% loss, 70% of broadband's seconds have a retransmission, which sets their peak. `SpareParity` covers twice the mean burst, for at most 7% more packets, on a link that is under 60% used.
- **The least margin stays 15 ms.** With 8 ms, a move to another region froze the picture for 110 ms in two tests.
- **One early outlier** was the 97th percentile of the first 33 periods, and held a margin of 60 ms for 17 s in a real run. The highest period is now ignored after 5 s.
- **Backbone pacing** at 4 Gbit/s instead of 1 took a frame's last layer to a root 7 ms after its encoding instead of 8, and to a child after 9 instead of 13, with 5 ms of distance (real). A path gets it after 2 s without loss, and each loss at that rate quadruples that time.

## Switches
A short margin defeats `FlashFilter`: it decides before the next frame has arrived, or too late to decode that frame. Simulated switches a minute at p95, for 20 viewers of each cohort:

| | Busy Wi-Fi | Household | Watch party |
|---|---|---|---|
| Before, seeds 3 and 4 | 17, 16 | 13, 15 | 22, 20 |
| **The wait for a repair ends while the frame can still be hidden** | 15, 11 | 9, 15 | 17, 21 |
| A complete coarse frame waits for its successor; seed 3 | 14 | 10 | 18 |
| Both; seed 3 | 13 | 11 | 14 |

The second wait was dropped. It made every frame with a dead tile 30 ms older, and lost a base layer after a failover.

## Result
Commit `3657df46` at `cores_32` on a quiet virtual machine (AMD EPYC); seeds 1 to 3, one run each, all valid and with every required criterion met. It has many other changes too. No baseline ran beside it;
its figures are [from another machine](baseline-large-shows.md). [Pipeline](../docs/performance/pipeline.md#a-frame-from-capture-to-display) has the arena's time table.

| arena.toml | Floor | Before, seeds 101 and 102 | Now |
|---|---|---|---|
| Peak age on broadband, ms | 222 | 282, 278 | **243, 235, 235: missed** |
| The worst other cohort but LTE | 325 | 329, 328 | 321, 320, 319 |
| Good seconds, % | 98.6 | 97.3, 97.9 | **98.16, 98.40, 98.52: missed** |
| The same on LTE | 83 | 83.1, 84.0 | 84.6, 84.4, 83.6 |
| Switches a minute, worst cohort but LTE | 25 | 40, 38 | **33, 28, 44: missed** |

| Cohort | Good seconds, % | Switches | Geometry error, mm | Luma, dB | Longest audio gap, ms | The baseline's |
|---|---|---|---|---|---|---|
| `broadband` | 99.9, 100, 100 | 6, 4, 5 | 3.55, 3.53, 3.66 | 32.19, 31.78, 32.03 | 0, 0, 0 | 0, 80, 0 |
| `busy_wifi` | 98.6, 99.1, 99.1 | 31, 26, 30 | 3.79, 3.91, 4.12 | 31.81, 31.25, 31.47 | 280, 200, 320 | 120, 420, 260 |
| `narrow_link` | 99.4, 99.6, 99.7 | 12, 11, 10 | 4.10, 4.06, 4.27 | 31.48, 30.92, 31.23 | 0, 20, 40 | 40, 100, 100 |
| `household` | 99.2, 99.1, 99.3 | 18, 18, 14 | 3.90, 3.98, 4.18 | 31.95, 31.42, 31.77 | 100, 80, 80 | 120, 120, 120 |
| `watch_party` | 97.7, 98.6, 98.6 | 33, 28, 30 | 4.12, 4.06, 4.25 | 31.58, 31.14, 31.02 | 600, 100, 480 | 280, 240, 560 |
| `mobile` | 99.4, 99.3, 99.5 | 19, 16, 20 | 3.57, 3.56, 3.69 | 31.95, 31.62, 31.95 | 260, 400, 220 | 120, 400, 160 |
| `weak_headset` | 96.7, 97.2, 98.2 | 20, 18, 44 | 4.48, 4.46, 4.58 | 31.03, 30.86, 30.02 | 200, 0, 0 | 0, 0, 20 |
| `recorded_lte` | 84.6, 84.4, 83.6 | 75, 73, 75 | 4.49, 4.56, 4.75 | 30.03, 29.69, 29.52 | 1,860, 1,100, 1,220 | 1,400, 1,360, 1,340 |

Outside LTE, no geometry error rose by over 4.1%, and only `weak_headset` on seed 1 lost over 0.3 dB (0.38). **The mean audio gap is still 30 to 70 ms above the baseline's** for `watch_party`, `mobile` and
`weak_headset`; the last by one gap that was not traced.

**What stands in the way.** Broadband's frames are first displayed 53 ms above the limit: 17 of margin, 14 of decoding on one thread, 10 of encoding, and 9 in relays. Of the bad seconds outside LTE, at least a quarter are freezes at the two
relay failures. Base layers could be fetched from the standby as audio is. `weak_headset` has the fewest good seconds, which was not traced.

### band
| | Floor | Seeds 1 to 3 |
|---|---|---|
| Good seconds, % | 96 | **90.5, 90.9, 90.1: missed** |
| Switches a minute, p95 | 25 | **52, 71, 66: missed** |
| Fusion; base layer; fine layers: mean, ms | | 10, 10, 12; 5, 6, 7; 14, 14, 14 |
| The same, p99 | | 48, 37, 62; 20, 39, 46; 44, 33, 35 |

**That is worse than earlier single runs,** of 95.2% on seed 3 and 95.3% on seed 2. Whether real-time priority or another change of that time caused it was not separated. The bad seconds are those in which the encoder sheds layers: on seed 1 at the two cuts,
and on the others mostly at 34 to 37 s, when the failed encoder returns with a cold heap and both encode every layer. One shared heap with 1,000 MiB touched removed the freezes at the first cut, but not the shedding: 92.2% on seed 2.
With TCMalloc and 1,280 MiB touched, an earlier commit with real-time priority had 98.6% and 49 switches on that seed. No run had a `refused` second; their cause was not found.

## The remaining bad seconds
A trace of each viewer's frames sorted the arena's bad seconds by cause. Figures are simulated, with an encoder of 21 ms, unless stated.

| Cause | Change | Gain by itself |
|---|---|---|
| At a relay's failure, the picture froze for 111 to 125 ms although 80 ms were buffered. A frame's playout time was fixed when its decode began, 45 ms early, so the late display of buffered frames seldom applied | The last buffered frame waits for an overdue successor, up to 49 ms beyond its playout time | Arena, 200 viewers, three seeds: 98.82 to 98.92% good seconds; LTE 83.5 to 84.2% |
| A light scene causes no congestion, so each of four streams on a link regained all of it. At the next cut they sent 40 Mbit/s into 30 | A stream's share grows only to 1.25 times what it uses | Watch party, 120 viewers, two seeds: 98.7 and 98.8 to 99.7 and 99.4%; longest audio gap 440 and 360 to 380 and 100 ms |
| After a cut, a weak headset needs 40 Mbit/s for the fast forms, and took 0.6 s to get there | A stream with the whole share of an uncongested link grows by a factor of e in 240 ms, not 400 | Weak headsets with slowed, noisy decodes: 22 to 14 bad seconds in 2,195 |
| On real processes, unsliced frames took 1.64 times their estimated decode time, and sliced frames in the fast form 1.20. A weak headset thus ruled out the layers that are 4 dB better. `DecodeProbe` was meant for that, but upsampling filled the time that it took for spare | The probe goes by the time without upsampling, and its factor decays as the estimate follows | Real, 80 weak headsets on a busy machine, one run each: 13% to 3% of the complete frames were over 3 dB short |
| After a stall of both directions, the first feedback predates the stall. The sender took it for an empty queue | No detail for six frames after feedback was 400 ms overdue | Seed 1799600367 recovers in 1,851 ms, not 2,004 |
| Three suspensions of 0.3 s held a viewer's delay at 270 ms for a minute | Frames that are over 190 ms late do not count | `thermal_throttling`: an age drift of 19 ms, not 160 |

| Also tried | Result |
|---|---|
| A least margin of 4 ms, and 15 again as soon as a second relay is asked for media (commit `f2b3854d`, removed by the next) | Broadband peaked at 219 instead of 226 ms. On real processes, with half of the viewers in each variant: 236.6 against 236.9. Real lateness already asks for 10 ms |
| The same, restored by the first late base layer | Too late: a move to another region froze for 110 ms |
| Layers that only refine colors may use 60 or 80% of the decode budget | No change. In heavy scenes the decode time goes to the finest coded nodes and their upsampling |
| 10 to 17% more decode time for the first rung with finer nodes | No change: the estimate was wrong by 37% |

### Result
Real processes at `cores_32`, with the trace, one run each. Seed 11 is at `c1091c3c`, before the last three changes of the first table, and half of its viewers had the lower margin. Seed 1 is at `1dc89c7b`, on a VM that waited 18 s for its host.

| arena.toml | Floor | Seeds 11, 1 |
|---|---|---|
| Peak age on broadband, ms | 222 | **237, 251: missed** |
| The worst other cohort but LTE | 325 | 318, 322 |
| Good seconds, % | 98.6 | **98.56, 98.28: missed** |
| The same on LTE | 83 | 84.2, 83.7 |
| Switches a minute, worst cohort but LTE | 25 | **27, 36: missed** |
| Browsers; native viewers: good seconds without LTE, % (`cores_8`, one cycle of seed 11 at `1dc89c7b`) | 2 points | 97.0; 98.5 |

| Cohort | Good seconds, % | Longest audio gap, ms | Seed 1: geometry error, mm; the baseline's | Luma, dB; the baseline's | The baseline's audio gap |
|---|---|---|---|---|---|
| `broadband` | 100, 100 | 0, 0 | 3.58; 3.55 | 32.19; 32.22 | 0 |
| `busy_wifi` | 99.4, 98.9 | 140, **160** | 3.88; 3.73 | 31.80; 31.50 | 120 |
| `narrow_link` | 99.8, 99.7 | 0, 0 | **4.19; 3.94** | 31.55; 31.41 | 40 |
| `household` | 99.3, 98.9 | 60, 100 | 3.99; 3.82 | 31.95; 31.91 | 120 |
| `watch_party` | 99.3, 99.0 | 280, 200 | 4.19; 3.99 | 31.56; 31.52 | 280 |
| `mobile` | 99.6, 99.6 | 260, **160** | 3.61; 3.58 | 31.89; 31.83 | 120 |
| `weak_headset` | 97.0, 95.2 | 0, 0 | 4.51; 4.45 | **30.11; 31.41** | 0 |
| `recorded_lte` | 84.2, 83.7 | 920, **1,840** | 4.57; 4.14 | 29.97; 29.80 | 1,400 |

On seed 1, `narrow_link` has 6.3% more geometry error than the baseline and `watch_party` 5.0%, where 5 are allowed. `weak_headset` has 1.3 dB less luma; the earlier run had 31.03. Its median lies between two rungs, and a run at `cores_8` had 30.45,
but the loss was not traced. The audio gaps of `busy_wifi` and `mobile` are 40 ms above the baseline's on that seed, and within its range over three seeds.

Simulated on all seven recorded traces, with 60 viewers and seed 77, good seconds changed by -0.1 to +0.7 points, and neither geometry error nor luma got worse. The longest audio gap, which follows a trace's outage, grew by up to 5%, and on EVDO by 9%.

**What stands in the way.**
- **Peak age.** On seed 11, broadband's mean frame is decoded at 187 ms and a second's latest one about 20 ms later. It stays on display for another 30 ms. The margin therefore has no more to give. Only shorter steps would: 25 ms of decoding, 17 of encoding, and 11 in relays.
- **Good seconds.** LTE costs 0.8 of the 1.4 points that the floor allows, and base layers alone would cost it 0.5. Weak headsets cost 0.3 and 0.5. The probe's gain did not show on seed 1, where [the machine's cap](world-on-one-machine.md#a-cap-on-the-viewers-rates-while-the-machine-is-saturated) hit them too.
  Freezes at the two relay failures cost about 0.15.

## Not built
- **Decoding while the rest arrives** would save at most the transfer, 10 ms on broadband. The top layers are most of both the bytes and the decode time, and arrive last, so it needs blocks in slice order too.
- **A budget for each address.** The four viewers of a link choose their relays independently, so most pairs never meet in one thread. The remembered share above gives them the gain at a cut without any coordination, and no budget can empty a deep buffer that filled before any feedback. [The earlier reasons](bugs/deep-buffer-near-base-rate.md#why-no-budget-for-each-address) still hold.
- **A fix for seed 771008 of `links/downloads`,** which fails P5. A download's queue grows past the deadline over 5 s, while the stream has only base layers. The full buffer holds 263 ms, so only the download's next loss ends the freeze (F1).
- **ARENA-1.** The harness could request the frames that its viewers displayed from the encoders, with `FrameRequest`; encoders offer that only to relays.
