# Rate control

A viewer must use most of its link, and must not fill a cellular buffer when the link drops. Figures
are good-second fractions from `delivery_benchmark` (simulated, three seeds) unless stated. The codec
halved its bitrate during this work, so compare only within a row.

## Packet trains or delay gradient

Commit `eb2e778` holds a controller in the style of GCC (trend line, adaptive threshold, decrease to
85% of the receive rate), removed in the next commit. It is our own untuned version, without WebRTC's
probing, so it understates a production GCC.

| Design | Concert | busy_wifi | Heavy jitter | LTE | Freeze in the heavy drop |
|---|---|---|---|---|---|
| Packet trains with the in-flight cap (chosen) | 0.9999 | 0.9995 | 0.997 | 0.890 | 300 ms |
| Packet trains alone | 0.992 | 0.998 | 0.995 | 0.841 | 2,878 ms |
| Delay gradient with the cap | 0.820 | 0.323 | 0.279 | 0.526 | 222 ms |
| Delay gradient alone | 0.821 | 0.331 | 0.284 | 0.530 | 2,778 ms |

The gradient mistakes jitter for overuse and then climbs at 8% a second. The cap, not the estimator,
prevents freezes. Its cost is single reduced frames under jitter: busy_wifi has 113 quality switches a
minute with it and 17 without.

## What each change gained

| Change | Before | After |
|---|---|---|
| Extrapolate a falling packet rate by one round trip | Freeze 722 ms (heavy 1,078); 0.921 | 678 ms (589); 0.976 |
| Report slower packets at once, not at the end of the frame | 18 of 80 viewers froze over 100 ms | 5 |
| Ignore trains older than 80 ms in the recent capacity | Freeze 345 ms in the fading-link test | 236 ms |
| Wait for a second low sample before trusting it | 66 switches a minute on a cellular link | 50 |
| Set the share from the received rate, not by repeated factors | Two headsets 0.848 | 0.999 |
| Hold a share against a download | Four downloads 0.828 | 0.956 |
| Measure the share against the rate of adjacent packets | Four headsets 0.817 | 0.877 |
| Raise the queue threshold with train compression | Heavy jitter 0.846 | 0.995 |
| No decrease while the queue drains | AT&T trace 0.834 | 0.857 |
| Count overdue feedback at half weight at low rates | 2.9 switches a minute on a steady link | 2.0 |
| Key forms for a viewer limited by its decoder | Weak headsets at 4.6 Mbit/s | 7.2 |

## Shared links

Random seeds 887 and 3966 failed P5. Their link outages were the wrong suspect. In both, a viewer joined a
5-7 Mbit/s link that another viewer used, and on which relays still sent base layers to viewers who had left
silently. The new sender took 85% at once, and the queue reached 350 ms before it reacted. Seeds 499, 979
and 9163 failed P3 with the same queue, for other reasons:

| Cause | Change |
|---|---|
| A new sender started at 85% | It starts at 25%, and a fast queue is detected after 90 ms instead of 230 |
| The share rose during 1.2 s without media (499) | Only observed time counts |
| A suspended viewer read its backlog at once, which looked like 2 Gbit/s and like 130 ms of jitter (979) | A backlog gives no such samples |
| The share was 85% while a light scene used 47%; then the scene changed (9163) | The rate exceeds the recent demand only gradually. Peak queue 351 to 167 ms |

`shared_link_churn.toml` was written to provoke this. It showed that headsets took each other for downloads:
each entered the competition mode and held 42%. The table gives bad seconds in percent.

| Design | Seeds | Four headsets | One download | Four downloads | Four joining | Its lowest fps |
|---|---|---|---|---|---|---|
| Competition mode, before these changes | 4 | 9.9 | 9.8 | 2.1 | 41.3 | 2 |
| The same with the first three changes (starting at 45%) | 9 | 0.6 | 8.6 | 1.8 | 19.5 | 10 |
| A mode that is harder to enter and holds 36% | 6 | 7.7 | 6.6 | 1.3 | 10.5 | 15 |
| No mode; decreases stop at 33%, scaled by the time left | 9 | 3.9 | 5.3 | 2.0 | 4.8 | 23 |
| The same at 40% | 9 | 13.3 | 4.5 | 2.0 | 7.6 | 23 |
| The same at 25% (chosen) | 9 | 0.7 | 4.6 | 1.7 | 5.8 | 23 |

Three additions changed no cohort by more than about a point, and were dropped: limiting bytes in flight by
the share, bounding the share by the time left, and no increase while a queue drains. The cost of the chosen
design is fairness against one download on a deep buffer, where the stream may get under a third.
[competing-traffic.md](competing-traffic.md) replaced this floor.

The traces also showed two deadlocks. With a capacity estimate of 50 kbit/s, audio alone filled the estimate;
audio forms no trains, so one LTE viewer got no frame for 95 s on a 12 Mbit/s link. Without any capacity
sample (an empty scene), one late acknowledgment was predicted to last forever (seed 2225).

## Loss at the relay's egress

An egress limit looked like a policer to each sender, and the ceilings outlasted the limit by over 6 s. Removing a
ceiling when the relay's own limit fell below it was not enough, since most ceilings were lower still. Removing
it whenever the relay reports congested egress raised the good seconds 3-6 s after the limit from about 0.4 to
0.96-1 (`starved_relays.toml`, six seeds).

## A policer shared with a download

In random seed 14531, a download kept a policer's bucket empty. One to three packets of each burst passed, so the
fourth packet of almost every base layer was lost, and a round trip of 100 ms left no time for repairs. Sending
those packets 4 ms apart while the ceiling is low took the recovery from 2,172 to 636 ms. Of 19 other seeds of that
file, one improved and the rest kept their recovery time.

## WebSocket

A 16 KiB TLS record delivers 14 packets at once. Three estimator-side remedies had failed (below). Records of
1,400 bytes remove the cause. On a steady 4 Mbit/s link with the kernel's TCP, one 16 s run each gave 20.7 fps
and a freeze of 820 ms before, and 29.1 fps and 90 ms after. The CPU cost of the records was not measured.

## Failures

- The first version took any delay older than 1 s as part of the path. Two viewers on one deep buffer
  then built a queue until both froze; random scenarios found it.
- Holding detail back while feedback was late gained nothing (0.970 against 0.969): an idle link gives
  no trains, so the fade went unseen.
- A longer and deeper forecast lowered the LTE traces from 0.836 to 0.809; dropping the recent mean
  lowered them from 0.869 to 0.836.
- Over WebSocket, a TLS record delivers up to 14 messages at once, and the level oscillates on a slow
  link. Starting a train after its first batch underused a batching link (4.8 of 8 Mbit/s). Timing a
  train from its send time still overestimated (14 for 8). Small records at the start of a burst, tried
  while packet intervals still set the share, left 1.6-5 of 8 Mbit/s in use. None was kept.
- From over 40 Mbit/s, a jitter spike at the start of the fade hides it, and each further frame sent
  adds about 170 ms of queue. One seed in ten missed the 500 ms target. Two equal samples also ended the
  forecast, which released a full frame in key form. Letting the forecast recover over 100-200 ms lowered the
  worst freeze of three seeds from 300 to 211-256 ms.

## Two suspected regressions

**The freeze in `cellular_handover.toml`** (600-767 ms against 433-489, on other seeds) is at the fall to 5 Mbit/s with a round trip of 120 ms.
On equal seeds with coarse content, the earlier build gave 311 ms and the later one 300 (seed 1). In the worst viewer's trace,
detail stops with the first slow feedback. The queue of 410 ms is what was already in flight at 20 Mbit/s, so only sending less
on every cellular link would shorten it. The playout margin for jitter ([repair-and-playout.md](repair-and-playout.md)) and
the other changes of that time took seed 3201 from 600 to 478 ms.

**The first frame after an LTE backlog** (660 ms against 242) is a maximum over hundreds of outages. In three seeds, four
exceeded 240 ms, three of them for one viewer. We traced two: the link was still delaying packets by 200-490 ms, and one audio
packet that took under 150 ms had ended the "backlog". Assuming at least 0.4 or 1 Mbit/s when skipping frames changed the bad
seconds on the traces from 8.5% to 8.4%, and was dropped. On the final code, the maximum over ten seeds is 1,399 ms; that case
was not traced.

| Other change, on three LTE traces and a link with `rate_sigma` 0.7 | Bad seconds |
|---|---|
| Before | 8.5% |
| For 3 s after a large fall, a large rise waits 400 ms (chosen) | 7.6% |
| For 1.5 s, it waits 1 s | 9.0%: fewer freezes, but three times the seconds with too little detail |
| A queue cap of 45 ms instead of 77 | 8.1%, with 10% more quality switches |

## Long paths

The sender assumed that a viewer's clock error is half its round trip. A viewer that fails over to another region keeps the
small error of its old relay, yet at a round trip of 300 ms it got only the base layer. Using its reported deadline raised
`distant_region.toml` from 0.870 to 0.944 (seed 1). Most of the rest is the freeze when the region's relays crash.

## Key forms after loss

Never switching to key forms raised the bad seconds of lossy links with a long round trip from 1.3% to 15.5%, and from 11% to
34% on a narrow one. But one burst of loss at a policer kept key forms on for 4 s, at about 3 dB. They now end 1 s after the
last loss. Over nine lossy cohorts the gain is small (2.4% to 2.3%); counting a run of reduced frames once gave 2.5%.

## View-dependent detail

The unit test shows hidden slices withheld, and full detail within 250 ms of a turn. The first benchmark
run (`--head-turns`, five performers) is not a valid measure: the stream filled the 60 Mbit/s link with
and without a pose (48.5 and 49.5 Mbit/s), so the view was seldom complete. With three performers on
80 Mbit/s, a pose saved 18% (15.8 to 12.9 Mbit/s) and a turn sharpened in 131 ms at the median.

## Against SRT

At `957c319`, `sweep_srt.sh` ran libsrt 1.5.1 with a latency of 130 ms through the concert's links (seed 201). SRT is
charged the size of deltas but never loses a reference.

| Cohort | SRT's best bitrate, Mbit/s | SRT's bad seconds | Voxcast's |
|---|---|---|---|
| busy_wifi | 9 | 8 | 0 |
| mobile | 6.5 | 59 | 0 |
| broadband, narrow_link, weak_headset | 30, 5, 30 | 0 | 0 |
