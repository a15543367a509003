# One byte budget

## Problem

[Rate control](rate-control.md) had grown to seven rules for the share, five delays, six capacities and five places that could drop
a base layer, and each fix caused another failure. The [gate](simulation-gate.md) showed larger faults: 50 headsets on one link had
16% good seconds, and viewers on busy Wi-Fi saw 270 quality switches a minute.

Figures are simulated, with bitstream version 1 unless stated. Tuning used seeds 1-4, so a difference of under a point of bad seconds
is noise. To save CPU time, one run often changed two or three numbers that act on different links; "(joint)" marks those.

## The law

NADA's equilibrium, a rate inversely proportional to the queue, was rejected on paper. A stream needs about 0.5 Mbit in the queue to
hold its share against a download, and with that constant 50 viewers at 2 Mbit/s would keep a queue of 250 ms.

The chosen law uses that a congested link is fully used, so the received shares of its streams add up to one. Moving each to a
little below its own is right for any size of overload and any number of viewers, changes nothing for a stream that is alone, and
does not compound while the queue drains. A policer is the same case, with loss as the signal. The first version took the 50 headsets
from 84% to 6.6% bad seconds, but links with a download from 9-17% to 40-60%.

| Change | Before | After |
|---|---|---|
| Grow three times faster | Downloads 40-60% bad | 24-40% |
| Reclaim behind a persistent queue, and add a constant to each target (joint) | 24-40% | 9-15% |
| A target is at least about half of the stream's recent share | One download 7.5% | 4.6% |
| Reclaim only that recent share, not 40% of the link a second | Venue 7.4% (version 2) | 0.3% |
| Ignore packet intervals while pacing below the capacity (joint) | Policer: 689 switches | 20 |
| A queue threshold that falls with the rate (joint) | Four joining viewers 11.9% | 9.5% |
| Extrapolate a fade from its first decline, over a longer time (joint) | Drop from 50 Mbit/s 10.5% | 0.6% |
| No extrapolation on a link whose rate often changes (joint) | Wi-Fi: 215 switches | 129 |
| The rate falls with the capacity, and resumes at a third of the link | `new_primaries_fill_link` fails 2 of 4 | 0 of 4 |
| Drain faster from a longer queue (joint) | Venue 9.1% | 1.4% |
| Repeat a new gap after 10 ms (joint) | Bursty loss: 27 switches | 21 |
| No detail into a standing queue near the deadline | `download_near_deadline` fails 22 of 24 (version 2) | 10 of 16 |

## What failed

- A response time that includes the current round trip helped one download (7.5% to 4.7%). In a venue the queue then outlasted the
  window after which it counts as a download's, every viewer reclaimed, and 46% of the seconds were bad (joint).
- A shorter such window, 650 ms instead of 900, gave four headsets 182 switches instead of 27 (joint).
- Measuring a frame's wait from the standing queue instead of the persistent one cut the venue's switches from 140 to 56, but doubled its freeze.
- Key forms for longer after a loss saved a fifth of the Wi-Fi switches, and cost policed links 7-13 points.
- A fairness constant in proportion to the capacity is 75% of the link for 50 viewers: 38% bad seconds (joint).

## In the relay or in the viewer

Commit `112086a` runs the law in the `MediaReceiver`, on send times in the packets; the next commit removes it. The relay caps the request.

| Bad seconds | Relay | Viewer |
|---|---|---|
| Mean of seven files | 5.5% | 10.9% |
| Four headsets; their link drops | 2.4%; 4.7% | 1.8%; 4.1% |
| Venue with a deep buffer; a shallow one | 3.1%; 5.7% | 6.5%; 12.2% |
| A heavy scene whose next layer is over three times larger | 6.4% | 31.2% |

The viewer reacts a little sooner, but knows neither the size of the next layer nor which frames were cut. It would also spare the relay
little: the limit on bytes in flight needs the same estimates there. This version kept one budget for each relay, not one
across a failover, and was not tuned separately. In the relay, `fanout_benchmark` gave 9.2 and 10.6 Gbit/s a core, against 9.3 and 9.7 before.

## Flashes

Hiding a lone coarse frame took Wi-Fi from 132 to 112 switches (joint). We first gave it its successor's playout time, so that the display
gate would supersede it. The gate displays a frame early if it is near its deadline, though, which on such links most are. Marking the
frame explicitly gave 87, from 127.

The viewers that remain have a round trip of about 70 ms in the far region, with a slow sensor. A repair rarely reaches them in time,
so they have three or four incomplete frames a second, and only two can be hidden within 27 frames a second. No rate or playout rule
reaches them; they need repair without a round trip.

## Result

Old and new controllers on the same tree, with bitstream version 1 and the old failover, on unseen seeds: 7001-7020 for each of 77 files, each
file's own seed, and 500 generated scenarios. The new side lacks only the last row of the first table.

| | Old | New |
|---|---|---|
| Failed runs of 2,117 | 87 | 52 |
| The same without the two venue files | 54 | 52 |
| 50 headsets: runs that fail P5; bad seconds | 21 of 21; 92% | 0; 0.6% |
| Seeds 144288, 435 and 1192 | 3 fail | Pass |
| Busy Wi-Fi: switches; luma; error; frame rate | 239; 32.17 dB; 3.96 mm; 29.9 | 103; 32.10 dB; 4.12 mm; 29.6 |
| Four viewers whose link drops in a failover: freeze; audio gap | 276 ms; 135 ms | 95 ms; 44 ms |
| Narrow links in the same show: switches | 14 | 79 |
| Named tuning numbers in `delivery/sender` | 121 | 78 |

So the gain in failures is the venues'. No scenario fails more often beyond its 99% interval. Bad seconds fell beyond it in 16 of 78
scenarios and rose in 13: by 0.2-1.8 points in eleven, such as `rate_drop` (0.06% to 0.92%) and `loss_and_jitter` (0.5% to 1.9%), and by
about 3 in `relay_returns_before_link_stall` and `sold_out_starved_failover`. Switches fell in 24 and rose in 15.

We did not trace these. `rate_drop` and `loss_and_jitter` were level with the old controller during tuning, and were not run again after two late
changes: the rate falls with the capacity, and overdue feedback counts in full. Those are the first suspects. The narrow links had about 15
switches before `LevelSelector` was rewritten, and have 9 with version 2.
