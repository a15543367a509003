# Bursts of seconds below base quality

## Problem

Load tests of lightly loaded relays had bursts in which every viewer's second was `below_base_quality`. The rigs and the encoder shared two cores in those runs.

## Trace

Two real runs with four rigs and ten viewers: one on two cores, and one with the rigs stalled for 15% of the time. For each base layer with a screening error over 35 mm,
the scorer also measured it against the surface that all four rigs see.

| Frames over 35 mm | Rigs that the harness counted as on time | Against all rigs |
|---|---|---|
| 75 | Mostly one or two | Within 35 mm, mostly 13 to 18, like their neighbors |
| 5 | One to four | Still over 35 mm. They had a quarter to half fewer points |

The harness leaves a rig out of a frame's reference if it released that image over 5 ms late. The encoder waits up to 50 ms, so it fuses that image, whose surface then counts as error.
One such frame makes the second bad for the whole audience. The other five frames evidently lacked a rig.

## Decision

No relay is involved, and the 75 frames are correct. The metric stays as it is, so that figures remain comparable. A burst with `rig_output_delay_p99_ms` over 5 points to the
harness's machine, not to the product.
