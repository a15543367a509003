# Loss repair and playout delay

One lost packet breaks a delta chain until the relay learns of it. Figures are good-second fractions
from `delivery_benchmark` (simulated, seeds 101-103) at commit `eb2e778`, which holds every option and
is reverted by the next commit. Parity is Reed-Solomon from ISA-L, per block.

| Repair | Concert | Mbit/s | 5% independent | 5%, bursts of 4 | 5%, bursts of 10 | 3%, distant | LTE |
|---|---|---|---|---|---|---|---|
| Retransmission (chosen) | 0.9999 | 7.7 | 1.000 | 1.000 | 0.970 | 0.856 | 0.890 |
| Next key form only | 0.987 | 7.7 | 0.000 | 0.348 | 0.657 | 0.535 | 0.890 |
| 10% parity | 0.989 | 9.0 | 0.873 | 0.338 | 0.498 | 0.625 | 0.847 |
| 30% parity | 0.993 | 10.4 | 1.000 | 0.770 | 0.706 | 0.867 | 0.820 |
| Retransmission and 10% parity | 0.9999 | 9.1 | 1.000 | 1.000 | 0.973 | 0.953 | 0.847 |

Bursts defeat parity within one frame, and it costs 18% more egress for everyone. It wins only at a
round trip of 80-140 ms, where a second repair cannot arrive. There we switch to key forms while
repairs fail. That scored 0.953 on the two tuning seeds but 0.849 on ten new ones, so its gain is
unproven. Parity for just those viewers is the next thing to try.

| Playout delay | Concert | Broadband excess age | narrow_link switches | Heavy jitter | LTE |
|---|---|---|---|---|---|
| Adaptive (chosen) | 0.9999 | 129 ms | 3 | 0.997 | 0.890 |
| Fixed 140 ms | 0.990 | 119 ms | 110 | 0.873 | 0.863 |
| Fixed 200 ms | 0.9999 | 177 ms | 12 | 0.972 | 0.881 |
| Fixed 300 ms | 1.000 | 277 ms | 1 | 0.998 | 0.891 |

No fixed delay meets both the age target (150 ms) and the switch target (8 a minute).

| Later change | Before | After |
|---|---|---|
| Allow 30 ms more for a repair, which waits behind the next frame | 20 switches on narrow_link | 12 |
| Scale that allowance with a frame's transfer time (measured with smaller level changes) | 9.6 in the worst of 20 seeds | 4.5 |
| Send a last-chance repair twice (not kept) | 7 switches | 8 |
| Lengthen the delay after repeated stalls (not kept) | LTE 0.871 | 0.870 |

On real processes, some weak headsets stayed at five layers. Our guess is that small frames cost more
per point, which makes the next layer look too slow, so `DecodeProbe` tries it. Its gain was not
measured alone: three real runs before it scored 0.966-0.987, and ten after it 0.951-0.994.

Real runs miss the broadband age target by 7-69 ms, although simulated runs meet it. In those runs the
encoder also omitted layers from 1-15% of the frames; the playout delay follows its slower frames.

## Long lossy paths

Parity was the wrong guess for the 0.849. Traces of the 80-140 ms cohort showed two bugs (seeds 11-18):

| Change | Good seconds |
|---|---|
| Before | 0.810 |
| Count chain breaks that only the viewer sees, and report the true deadline, so that key forms start | 0.956 |
| Leave 20 ms instead of 12 between a decode and the display gate's deadline | 0.9965 |
| Also send the base layer twice (`4bb1152`, removed in the next commit) | 0.9982 |

## Failover

In a simulated concert (seed 1), 17 of 20 bad seconds were around the relay fault. The new relay started with
its newest frame, so 3 to 5 frames were missing, and it probed upward for 600 ms.

| Change | Good seconds |
|---|---|
| Before | 0.9937 |
| Resume point: the missed base layers, then the previous level | 0.9968 |
| Show buffered frames late while none arrive | 0.9984 |

Late display adds up to 10 ms to the p99 age on the concert's jittery links, and brings their audio offset to about 40 ms.

With 5% backbone loss (`festival.toml`), relays dropped a base layer that was repaired after its successor.
Sending it removed all 20 seconds with too few frames. A playout term for such frames changed nothing and was
removed. Stepping the delay up after 90 ms of late frames cut the audio gap after a region's loss from 1,660 to 660 ms.

## Age drift

Heavier content raised the delay by its decode time and by 2.5 times its transfer time. Charging only the transfer
time above 12 ms lowered the seeds that drift over 34 ms from six of six to one, and the broadband age from 131 to
120 ms. It raised the switches in one seed from 6.7 to 11.2 a minute; always allowing 18-20 ms for decoding undid that.

The drift of 60-71 ms in `thermal_throttling.toml` was taken for a regression of slow decoders. It was neither: on equal seeds
the earlier build drifted 75 and 90 ms, and only in the cohort on jittery Wi-Fi. Each missed repair there added 15 ms, up to
60. Jitter predicts those misses within the first second, so it now sets that margin at once. The drift fell from 81 to 29 ms
(seed 1). The cost is on cellular links, whose excess age rose from 163 to 199 ms; Wi-Fi and broadband kept theirs. It also
lowered the bad seconds after a step in jitter from 1.6% to 0.3%.

That version measured jitter as the spread of ages over 8 s. A heavier scene raises every age, so `slow_decoder.toml` then drifted
over 34 ms in 9 seeds of 10, and the broadband age on real processes rose to 153-209 ms, probably for the same reason. Jitter is now
the median change from frame to frame. That gives back part of the gain: the Wi-Fi cohort drifts over 34 ms in three seeds of
six (59 ms at worst), against one (34.3 ms).

## A decoder that slows at once

A decoder got a whole frame interval until it was 106 ms behind, and smaller frames cost more per point than predicted, so it
stayed there for half a second. The table is for a decoder that becomes three times slower.

| Half an interval from this lateness on | Bad seconds | Excess age p99 | Switches a minute |
|---|---|---|---|
| 106 ms | 1.2% | 197 ms | 9.7 |
| 60 ms | 0.2% | 170 ms | 10.9 |
| 40 ms (chosen) | 0.2% | 138 ms | 14.7 |
| 20 ms | 0.2% | 126 ms | 15.9 |

The last two rows also bound the frame after one slow decode by that decode's rate. Both changes took the freeze at an eightfold
slowdown from 375 to 236 ms, of which the first slow decode is about 200.
