# One model for failover, and one for overload

All figures are simulated, with `voxcast simulate-gate`.

## Problem

Failover had 76 constants, eight answers to whether a relay is alive, and separate policies for stalls, handovers and load. A relay had seven
definitions of overloaded or saturated. A viewer knew at most 48 relays, so with 190 of 200 lost, some never returned within a run of 16 s.

## Design

A session has one of five states, one failure detector and one rank. A session that outranks the primary gets a base-only trial. Suspension
has no code of its own. A relay has one load, and its level follows from it.

Above 1, the egress load follows the base layers' rate, not the demand, which a limited sender cannot measure. The relay used to give each viewer
its own threshold for leaving. The viewer now draws it, and the answer to its trial has the load with all recent arrivals, so one message type went away.

## Results

Old and new ran on the same codec, rate control and seeds.

| Run | Scenarios | Failures, old | New | Worse beyond the 99% interval |
|---|---|---|---|---|
| First version, seeds from 2001 | 986 | 21 | 19 | Bad seconds in `starved_relays` (10.8% to 15.0%) and `resold_reserve` (63.6% to 64.4%); four freezes after a suspension, by 150 to 350 ms |
| Second, seeds from 5001 | 720 | 13 | 7 | Bad seconds in `starved_relays` (12.1% to 15.3%) |

In the second run, bad seconds in `relay_faults` fell from 3.0% to 1.8%, and the longest freeze in `sold_out_starved_failover` from 831 to 233 ms.
Two of the old failures in each run are due to the earlier path probe. The last row of the next table came after that run.
**The loss in `starved_relays` is unexplained.** It is detail, not frames, and remains without load balancing.

| Fault of the first version | Change | Effect |
|---|---|---|
| A copy of a refused request could be admitted, which the viewer ignored (also in the old code) | The relay repeats its refusal | In both runs; not measured alone |
| Expired sessions backed their relays off, so a waking viewer went to another region | No backoff after an established session | Freeze in `sold_out_sleepers` from 310 to about 135 ms |
| A handshake that spanned a suspension gave a round trip of 500 ms | The first estimate is at most 100 ms | From 1,716 to about 1,150 ms |
| A search filled a shared 0.8 Mbit/s uplink, and replaced its own new sessions | A new session has 500 ms more to answer | Recovery on seed 2249 from 4,916 to 3,274 ms |
| Restarted handshakes lost their retransmission backoff | Restart them only if few are pending, or slots are needed | From 3,274 to 1,757 ms |

Slower retransmissions in the transport for wide searches were dropped: they delayed a join storm behind one NAT.

## Ablation

Each rule of the first version was removed alone. The cells give failures, and the mean change over the scenarios.

Failover rules, on 114 runs without a failure. The 99% intervals are 0.6 points of bad seconds and 37 ms.

| Removed | Failures | Bad seconds | Longest freeze, ms | Verdict |
|---|---|---|---|---|
| Wait of one frame after a link outage | 0 | +0.01 | -2 | Deleted |
| Repeating a request to a starting relay | 0 | -0.25 | -4 | Kept: saves a round trip, which a unit test requires |
| A new session skips the standby step | 0 | -0.04 | -24 | Kept; the gain came from the first estimate above |
| An isolated relay counts as lost | 0 | +0.05 | 0 | Kept |
| A pong must postdate the missing frame | 0 | -0.05 | -1 | Kept |
| A trial on the primary's own relay wins at once | 0 | +0.05 | +6 | Kept: the relay has closed the other session |
| Trials are base-only | 0 | -0.09 | -1 | Kept: the byte budget assumes it |
| Searching during a remote trial | 0 | -0.05 | -7 | Kept |
| Searching the home region first | 0 | 0.00 | +1 | Kept |
| Backoff of a search among relays that answer | 0 | -0.01 | 0 | Kept |
| 100 ms for a repair | 0 | +0.04 | -1 | Kept |
| 4 s after a demotion | 0 | -0.09 | -5 | Kept |
| The trial timeout | 0 | 0.00 | -2 | Kept |

**This set justifies none of these rules.** Its clusters are small and a handshake costs it no CPU. Most were added for 200 relays or for real processes
([viewer-failover.md](viewer-failover.md)), and should be removed unless an ablation at that scale shows a gain.

Overload rules, on 56 runs without a failure. The intervals are 2 points and 90 ms.

| Removed | Failures | Bad seconds | Longest freeze, ms | Verdict |
|---|---|---|---|---|
| Load in the rank | 5 | +1.36 | +17 | Kept |
| Slower probes of a saturated relay | 2 | 0.00 | +18 | Kept |
| Shuffling the order of viewers | 1 | +0.25 | +22 | Kept |
| 900 ms before a trial on a saturated relay | 0 | +0.11 | -39 | Halved |
| Searching when a saturated primary has only dead standbys | 0 | -0.10 | -6 | Deleted |
| Slow growth while feedback is outstanding | 0 | +0.59 | -4 | Deleted |
| Longer gap and timeout for a saturated relay | 0, 0 | -0.18, -0.04 | -9, -3 | Kept for real processes ([cpu-starvation.md](cpu-starvation.md)) |
| Skipping frames for lack of CPU | 0 | -0.16 | -13 | The same |
| Floor and slow growth below the base layers' rate | 0, 0 | +0.07, 0.00 | 0, 0 | Kept: without them the governor's test falls 13% below the capacity |
| Floor at half of the peak capacity | 0 | +0.44 | +3 | Kept: this set has no heavy random loss |
| Estimate of random loss | 0 | +0.57 | -3 | The same |
| Smoothing of the delivered rate | 0 | +0.71 | +6 | Kept |
| Less evidence for a known bottleneck | 0 | +0.21 | +6 | Kept |
| Fast growth after a recovery | 0 | +0.11 | -2 | Kept |
