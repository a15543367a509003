# A forecast for links whose capacity varies

## Problem

The recorded LTE link has 5% of the arena's viewers and over half of its bad seconds. Simulated, 21% of its seconds were bad. With base layers only,
7.8% fail on timing, so our own detail in the link's queue caused most of them.

A dump of one viewer's estimates showed why. A cellular link serves packets in bursts. While it fades, the frames shrink to two or three packets, which
arrive in one burst, and the median train then measured 10 to 2,000 Mbit/s on a link of 1. The budget thus *grew* in a fade. The same bursts gave a jitter
estimate of 30 to 70 ms, which was subtracted from every queue. And the rule for headroom did not apply below 8 Mbit/s.

All figures are simulated unless stated: the arena's scenes, sensors and regions, with 30 to 40 viewers on `Verizon-LTE-short.down`, and one or two
seeds for each variant. Half a point is noise.

## The limit

A model of the link and the sender alone, which runs 300 variants a minute, searched a family of controllers on six traces. The best had 3 points more bad seconds than
base layers alone, at a median of 2.4 Mbit/s. Its form was the same for every kind of feedback: bytes over busy time with a memory of about 200 ms, a mean of 0.7 of that, and a
limit on bytes in flight that assumes half of it. Feedback for every frame, instead of every 130 ms on a slow stream, gained 8% of rate and no good seconds.

## Options

With bitstream version 2. "Coarse" seconds are the bad ones that only lack detail.

| Change, by itself | Bad, % | Coarse, % | Luma, dB |
|---|---|---|---|
| None | 21.2 | 1.2 | 31.36 |
| Base layers only | 92.5 | 84.7 | 24.32 |
| A queue limit of 30 ms, not 60 | 19.0 | 1.3 | 31.36 |
| Feedback for every frame | 20.7 | 1.5 | 31.36 |
| Skip base layers behind a stall | 21.3 | 1.1 | 31.36 |
| Scale the mean by the trains' variation | 18.3 | 1.7 | 31.16 |
| Scale the limit in flight by it | 15.5 | 1.6 | 30.70 |
| The mean rate of the last trains, not their median | 19.7 | 3.7 | 31.34 |
| **Bytes over busy time** (the service rate) | **15.0** | 1.0 | 31.34 |
| With it: no jitter is subtracted | 14.4 | 1.1 | 31.33 |
| With it: the limit in flight assumes 0.7 of the rate | 13.0 | 1.2 | 31.28 |
| With it: the mean is 0.8 or 0.65 of the usual share | 13.9, 19.8 | 3.1, 10.9 | 30.79, 29.45 |

So the estimator gains most, and for free; headroom gains the rest and costs detail.

## What failed

- **The service rate on every link** was rejected on paper: it counts jitter as a lack of capacity, which would cost a steady link of 5 Mbit/s a tenth of its rate.
- **A memory of 150 ms** took busy Wi-Fi from 14 to 22 switches a minute, and from 29.9 to 29.5 fps: one jitter peak halved the forecast. A memory of 2 s gave Wi-Fi 4 switches and
  LTE 18% bad seconds. With a limit on what one long wait counts, 170 ms suits both.
- **A low quantile of c² / (c + 1.5 Mbit/s),** for noise that is additive, gave 4% coarse seconds. The waits of small frames lower the service rate, which shrinks the frames further. So the
  quantile is at least 0.6 of the rate.
- **A linear limit in flight** (what drains within 70 to 90% of the slack) gained nothing on LTE, and gave Wi-Fi 24 to 47 switches.
- **The trains' variation alone** as the sign of a varying link cost a steady link that delivers in batches of 12 ms a third of its rate. Both rates must vary, and
  the first 800 ms do not count.
- **A mean change of 5% to 10% as the range from steady to varying** was tuned on LTE and Wi-Fi, and was on main for half an hour. A steady link with 120 ms of jitter then counted
  as varying: 6.4% bad seconds and 34.5 dB, against 2.3% and 35.8 dB without any forecast. With 10% to 15% it has 2.0% and 35.7 dB on other seeds, and LTE loses half a point.

## Result

Seeds 21 to 23, which tuned nothing before this table; 100 viewers, on each trace. The new side also has bitstream version 3 and the new playout margin, and a memory of 250 ms with a
low quantile of 0.7. The final 170 ms and 0.6 gained about one more point on the first trace.

| Trace | Bad seconds, % | Geometry error, mm | Luma, dB | Longest audio gap, s |
|---|---|---|---|---|
| `Verizon-LTE-short.down` | 23.2 to 15.8 | 3.67 to 4.01 | 31.35 to 30.95 | 1.3 to 0.9 |
| `Verizon-LTE-driving.down` | 17.9 to 13.2 | 3.59 to 3.65 | 31.83 to 31.83 | 8.5 to 8.6 |
| `ATT-LTE-driving.down` | 21.8 to 17.9 | 3.66 to 3.72 | 31.57 to 31.53 | 2.4 to 2.4 |
| `Verizon-LTE-driving.up` | 25.0 to 20.6 | 3.66 to 3.78 | 31.61 to 31.57 | 24 to 13 |
| `TMobile-LTE-short.up` | 2.9 to 2.4 | 3.48 to 3.48 | 32.10 to 32.18 | 0.8 to 0.7 |
| `TMobile-UMTS-driving.down` | 46.2 to 42.3 | 4.79 to 4.77 | 28.50 to 28.13 | **7.7 to 15** |
| `Verizon-EVDO-driving.down` | 94.9 to 93.2 | 10.2 to 10.3 | 25.10 to 25.03 | **18 to 30** |

The longer audio gaps on the two 3G traces were not traced. On the first trace, base layers alone now fail 9.9% of the seconds on timing, and the product 12 to 13%. Further gains need
a smaller base layer, or more time before the deadline.

On real processes, with 30 LTE viewers on 8 cores of a busy machine, one run each: 70.9% good seconds before, and 76.5% after. Seconds that failed on timing fell from 26% to 16%. Those that
only lacked detail rose from 3% to 7%; in a further run, about half of these fell into seconds in which the encoder shed layers.

At `cores_32` on a quiet machine, seeds 101 and 102, the arena's LTE viewers had 83.1 and 84.0% good seconds, against 69 to 71% in [the baseline](baseline-large-shows.md), with 4.5 mm and 30.2 to 30.5 dB.
That build had the range of 5% to 10%, and used 70% of the service rate. The wider range cost half a point in simulation, and two thirds of the rate regained it.

The simulated arena with 120 viewers on the unused seeds 61 to 63, from the start of this work to its end, with every other change of that time:

| Cohort | Bad seconds, % | Switches a minute | Geometry error, mm | Luma, dB | Longest audio gap, ms |
|---|---|---|---|---|---|
| All | 1.32 to 0.85 | 25 to 24 | 3.43 to 3.44 | 32.25 to 32.31 | |
| `recorded_lte` | 19.1 to 13.0 | 59 to 58 | 3.67 to 3.98 | 31.40 to 30.90 | 1,001 to 1,047 |
| `watch_party` | 1.87 to 0.25 | 25 to 24 | 3.46 to 3.46 | 32.09 to 32.12 | 153 to 53 |
| `busy_wifi` | 0.31 to 0.41 | 14 to 16 | 3.55 to 3.57 | 31.95 to 31.90 | 167 to 167 |
| `household` | 0.56 to 0.25 | 14 to 16 | 3.43 to 3.43 | 32.44 to 32.45 | 53 to 80 |
| `mobile` | 0.13 to 0.43 | 14 to 13 | 3.41 to 3.41 | 32.83 to 32.94 | 40 to 67 |
| `narrow_link` | 0.10 to 0.05 | 8 to 8 | 3.58 to 3.56 | 32.00 to 31.96 | 27 to 47 |

## What it replaces

The rule that gave links with both jitter and a varying capacity more headroom, and the second budget that it needed. Without either, busy Wi-Fi has 1.0% bad seconds
and 30 switches; with the old rule 0.25% and 11; with the forecast 0.18% and 14.

## Scene cuts

At the arena's cut from one performer to four, the median frame grew from 29 to 116 KB at once, since the rate of the previous heavy scene was still allowed.
A rate that the content does not use now falls to 1.5 times its use, but not below 8 Mbit/s, and grows again by 9% a frame. The simulator has no bad seconds at that cut
with or without this, and no run on real processes measured it by itself.

## Padding

`OverflowPolicy` made a download behind the same link lose packets, and is gone. On seeds 41001 to 41008:

| | With padding | Without |
|---|---|---|
| `links/downloads`: runs that break P5; bad seconds | 0 of 8; 9.76% | 1 of 8; 9.90% |
| `marginal/download_near_deadline`: the same | 0 of 8; 11.74% | 1 of 8; 12.02% |

Four known seeds of those files, which had been kept because they once failed that way, failed again; one of them now passes by its timing. On seeds 2001 to 2030, 11 runs of
`download_near_deadline` break P5, against 5 in the last release.
