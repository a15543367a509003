# Random scenarios

**Problem.** Written scenarios contain the faults that their authors thought of. The generator combines events,
links and cluster shapes at random and checks the five promises. Its limits (docs/simulator.md) were chosen before its
first run, and neither they nor its criteria changed afterwards.

| Run | Commit | Seeds | Failed | Time |
|---|---|---|---|---|
| 1 | f8cc165 | 1-5,000 | 71: 1 on P2, the rest on P3 or P5 | 542 s on 16 cores |
| 2 | 9903a38 | 5,001-5,500 | 3, on P3; they pass at c947098 | |
| 3 | c947098 | 1-5,000 | 12: 11 on P3, 1 on P5 | 537 s on 13 cores |
| 4 | 03ada3e to 16ea7af | those 12 | 5, on P3 | |
| 5 | aa5d1fb | 1-5,000 | 9: 7 on P3, 2 on P5 | 235 s on 32 cores |
| 6 | 4712dac | 1-5,000 | 8: 6 on P3, 2 on P5 | 233 s on 32 cores |
| 7 | cea2fd3 | 1 to about 4,000 | 0 | Stopped by a time limit |
| 8 | a2718af | 4,001 to about 7,700 | 4, on P3 | Likewise |
| 9 | Shortly before 76609de | 7,700 to about 9,500 or later | 1, on P3; 2 under the earlier reading of a pause | Likewise |
| 10 | Shortly after f70f121 | 10,001-15,000 | 2, on P3, under either reading | About 400 s on 16 shared cores |
| 11 | be8283c | 1-5,000 | 2 under either reading: 1 on P3, 1 on P5 | 664 s on 12 shared cores |
| 12 | 3bd5ff3, before its rebase | 15,001-18,000 | 2, on P3; 4 under the earlier reading | 640 s on 8 shared cores |
| 13 | 076d53b | 100,000 to about 102,500 | 2: 1 on P3, 1 on P5 | Stopped after 400 s on 16 cores |
| 14 | About d3270ec | 103,000-105,499 | 0 | 318 s on 16 shared cores |
| 15 | 457587a | 106,000-109,199 | 0 | 247 s on 16 shared cores |
| 16 | 4389aa8 | 120,000-124,999 | 0 | 415 s on 16 cores |
| 17 | a9cb027 | 140,000-144,999 | 2: 1 on P3, 1 on P5 | 431 s on 16 to 24 shared cores |
| 18 | 0eeb924 | 140,000-144,999 | 1, on P3 | About 5 minutes on 24 cores |

No run failed P1 or P4, evicted a viewer or sent a keyframe request.

## Defects found

| Defect | How it showed | Regression test |
|---|---|---|
| Two viewers on one link filled its buffer. A queue older than 1 s counted as path delay, and each then kept 64% of the link | 59 of run 1's 71 failures had a shared link. In seed 405 both sent 4.5 Mbit/s while the queue grew to 570 ms, long after the last event | `shared_link_queue.toml`, `shared_link_failover.toml` |
| One capture was displayed twice. Two encoders with different sets of rigs stamped it differently, and only relays allowed for that | Seed 2997, once in 5,000 | A unit test of the display gate. Two scenarios written to provoke it did not, and the seed stopped failing when packet timing changed |
| A starting relay told viewers to retry in about 1 s, though it was ready within 0.3 s | Seeds 1926 and 2730 | `starting_relay_retry.toml` |
| After every relay restarted, the client's dead sessions delayed new handshakes to the same addresses | Seeds 2672, 3092 and 3380 | `all_relays_restart.toml` |

Several other seeds near a limit began or ceased to fail with unrelated changes; they were not traced.

## The five failures of run 4

`recovery_max_ms` runs from a fault to the end of any freeze over 183 ms that starts within 2 s of it.

The first guess was that a restarted relay is slow to serve. Packet traces refuted it: with 66 to 78 ms round trips to the
encoders, it has the timebase after 0.3 to 0.4 s. The rest of the delay was in the client.

| Cause | Change | Effect on `recovery_max_ms` |
|---|---|---|
| While a saturated primary still answered pings, `Unavailable` closed the session with the starting relay | Any stalled viewer keeps that session | These four were measured together. 4620: from 2,239 to a pass. 3525: from 2,662 to 2,253. 3891: from 2,039 to 2,006 |
| A refused join was repeated after the probe interval, up to 400 ms, though the relay asked for 100 ms | It is sent when the delay ends | |
| A new session joined as a standby although the primary had been silent for the whole handshake | It joins as the candidate | |
| A handshake that spanned a suspension gave a round-trip estimate of 1.7 s, so a dead session blocked new handshakes | The estimate counts as at most 400 ms | |
| The same estimate kept a dead relay as the candidate, and the suspension counted toward the probe backoff | The initial estimate is capped, a standby that answers replaces the candidate, and the backoff restarts | 3525 passes: the viewers get frames between the two relay faults, and the longest freeze is 1.3 s |
| A viewer that resumed waited for a standby's pong before activating it | It activates the nearest one at once | 2887: from 2,031 to a pass. 979, which already failed: from 2,098 to 2,320 |

The last change makes a second relay send a few frames after each suspension. Seed 3891 needed changes to delivery as well,
and 2069 stopped failing before any of these changes; its cause was not traced. All five are in `scenarios/regression/`.

## The failures of run 6, and later ones

Each was traced by printing one viewer's messages and displayed frames. The client's side is in
[viewer-failover.md](viewer-failover.md), and the sender's in [rate-control.md](rate-control.md).

| Seed | Result | Cause | Regression scenario |
|---|---|---|---|
| 869 | P3: 2,571 ms | Backed-off retries stretched a loss burst over a second. The viewer then promoted a relay without frames | `loss_burst_during_failover` |
| 3431 | P3: 2,086 ms | After a suspension only one of four sessions was alive, and a dead one was the only candidate | `only_newest_session_survives` |
| 4568 | P3: 2,136 ms | A dead standby was not replaced during a stall, and a trial was withdrawn while its request was being lost | `dead_standby_during_stall` |
| 499, 887, 3966 | P3: 2,021 ms; P5: 9.5 and 12.5 frames a second | Two senders filled a shared link's queue after an outage or a join | `shared_link_after_source_outage`, `shared_link_join`, `shared_link_join_jitter` |
| 979, 2225 | P3: 2,320 and 2,080 ms | Feedback on the backlog of a suspension counted as path delay | `shared_link_after_suspension`, `empty_scene_after_suspension` |
| 5996 | P3: 2,092 ms | The simulator kept an encoder's CPU limit for 1.4 s after its revert. We first blamed the reconnect to the rigs, whose fix left the figure unchanged | `rig_cut_after_cpu_limit` |
| 4620, again | P3: 2,101 ms | The simulator let a throttled relay's unsent datagram block the access link for 270 ms | `saturated_and_starting_relays` |
| 6242, 9469 | P3: 2,132 and 2,036 ms | The metric counted a suspension as recovery time ([scenario-metrics.md](scenario-metrics.md)) | Unit tests of the metric |
| 6974 | P3: 2,032 ms | Search handshakes filled a stalled uplink | `search_fills_stalled_uplink` |
| 9163 | P3: 2,197 ms | Two senders on a shared link kept their layers through a scene cut | `shared_link_scene_cut` |
| 14531 | P3: 2,172 ms | A policer shared with a download dropped a packet of nearly every base layer | `policer_shared_with_download` |
| 4912 | P5: 13 frames a second | Probes behind a link's queue raised the minimum round trip, and the resulting trial added a second relay's detail to that queue. Weighting samples by time alone gave 29 | `trial_behind_link_queue` |

## The failures of runs 11 to 13

We first took seeds 142, 16258 and 16480 for sums of outages that no system could pass. Traces showed that each had an avoidable delay.

| Seed | Result | Cause | Change | Regression test |
|---|---|---|---|---|
| 16258, 16480 | P3: 2,469 and 2,016 ms | A session with a restarted relay took four round trips | [Two round trips](handshake-round-trips.md) | `relay_returns_before_link_stall`, `distant_relay_restarts_first` |
| 142, 100376 | P3: 2,300 and 2,130 ms | An empty scene has two packets a frame. A burst of 11 losses took four frames, and a download's start took three base layers | A base layer of one packet is sent twice | `empty_scene_base_layers_lost`, and unit tests |
| 101660 | P5: 0 frames a second | Two viewers on one link each left silently twice and rejoined. Their four old sessions got 1 Mbit/s each for 15 s | A silent session gets no media once its ticket has connected again from the same host | `abandoned_sessions_fill_link` |

Seed 142 stopped failing by chance when the handshake changed its packets, so we measured the repetition on 200 viewers with its
lossy link, for 18 s without faults: freezes over 100 ms fell from 72 to 35, and those over 183 ms from 5 to 1.

A shorter timeout for silent sessions would also cover a viewer that rejoins at another relay, but would stop the base layer of one whose uplink
is down. It was not built.

Generated scenarios can still fail. A freeze that the link causes counts as a recovery if it spans the end of the 2 s after any fault, and no
sender can rule those out at 3% loss.

Seed 11148 (2,344 ms in run 10) passes since later changes, but its cause remains: a relay at 20% of its CPU that sends nothing
([overload.md](overload.md)). Seeds 1-5,000 were not run again after the fix for 4912.

## A capacity estimate that could not recover

Seed 143675 gave 13 frames a second without a relay or encoder fault, and looked like chance: its file passes with 40 other seeds.
A trace showed a deadlock. A viewer behind a policer woke with a capacity estimate of 0.05 Mbit/s and a low ceiling. Under that ceiling,
base layers leave one packet at a time, and such packets had just [ceased to be capacity samples](competing-traffic.md). They are now
spaced only while the estimate exceeds the ceiling. The seed gives 28.5, and is `policer_after_suspension.toml`.

## Still failing

Seed 144288 recovers in 2,289 ms. Two viewers on one link of about 5 Mbit/s with a 4 MiB buffer freeze for up to 847 ms, 0.3 s after its
rate falls and 1.4 s after a relay's crash. It was not traced. The previous release passes this seed, but fails the same file on 3 of
40 other seeds, where this version fails none. Undoing the change to the in-flight limit in `a9cb027` does not help it, though that does
take the independent check's seed 435 from 2,015 to 1,850 ms.
