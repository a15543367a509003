# How a viewer finds relays: a sample, a census, and one dialer

## Problem

A viewer paged through every relay when it joined, and again whenever one relay joined or left. And when all its relays were cut off from the stage, it asked 24
others at random, which misses the few that have frames in a large region (LIVE-1).

## The sample

The relay draws it from the connection's id, so the pages need no state and their messages are unchanged. The size of 255 keeps every relay of the full-size cluster (200) known;
[48 was too few](session-model.md). Selection sampling costs one draw for each relay and page. A window of the membership would be cheaper, but adjacent names may share a rack.

Bytes of control messages to one viewer, with contacts of about 75 bytes in four equal regions. They were counted on the production classes (`RelaySampleTest`, and the same
membership on the old `ViewerDirectory`), not in the simulator, which reports no bytes by message type and cannot add a relay.

| Relays | Join, before | After | One relay joins, before | After, the most of 10 |
|---|---|---|---|---|
| 400 | 31,595 (30 round trips) | 20,281 | As a join | 88 |
| 2,000 | 157,971 (146 round trips) | 20,368 | As a join | 88 |

Simulated with 400 relays in two regions and 60 viewers (`benchmarks/cluster/last_relays.toml` with another fault), on seeds 20270110 and 20270111. All eight runs meet P3.

| Fault | Mean of the longest freeze, before | After |
|---|---|---|
| A third of the relays lose power | 229 ms | 250 ms |
| The near region loses power | 347 ms | 340 ms |

With 2,000 relays, on seed 20270110, both faults meet P3 after the change, with 222 and 319 ms.

Considered, and not built:

- **Digests of buckets in the request** need no history on the relay, but a bucket of long names can exceed a datagram.
- **Sending every new relay to every viewer** is simpler than drawing it. A region that grows by one relay at a time would then fill every sample.

The half of a sample belongs to the region of the relay that sent it. A viewer that downloads it before it has moved to its own region keeps only an equal share of that region.

## The census

A relay without frames cannot ask those with frames: if it could reach one, it would subscribe. So the relays without frames count themselves, and name the rest.
A poll of the region by each relay would cost 40,000 handshakes among 200 relays whenever the show stops. The census uses the existing subscriptions instead.

Two rules keep a whole audience from connecting to a relay whose report is only late: the census must have stopped growing for 150 ms, and must cover half of that relay's region.
Under 28 relays the random search reaches all of them, so no census runs.

Simulated with 80 relays and 40 viewers (`scenarios/regression/few_relays_with_frames.toml`), on seeds from 20270110:

| Fault | Before | After |
|---|---|---|
| 78 relays are partitioned together from the other servers for 4 s | 6 of 6 seeds fail P3; the first five recover in 4,087 to 4,197 ms, when the partition ends | 0 of 6 fail; the longest freeze has a mean of 1,338 ms |
| All encoders lose power for 2 s | 0 of 3 fail; 2,111 ms | 0 of 3 fail; 2,111 ms |

The first version, which these figures are of, let hinted handshakes replace a step of the random search. Failed relays are named in every answer, so they could have postponed that search
indefinitely. Both now run, and hints open no handshake while two steps' worth are pending. That version passes the file's seed and five fresh ones (from 20270201), whose longest freezes are 1,083 to 1,431 ms.

Seven generated scenarios from seed 20270301, which have under 28 relays, give the same figures in every column of the gate with and without both changes.

On real processes (`voxcast loadtest`, the same partition of 58 of 60 relays, 24 viewers, 8 cores of a busy machine), in alternation. The good seconds vary too much there to show a difference.

| Seed | Recovery before, ms | After | Good seconds before | After |
|---|---|---|---|---|
| 1 | 4,164 | 1,188 | 42% | 28% |
| 2 | 4,113 | 1,438 | 16% | 17% |
| 3 | 4,165 | 1,270 | 15% | 42% |
| 4 | 4,245 | 1,370 | 52% | 32% |

## Freezes on crowded hosts

[The runs with 20,000 and 50,000 viewers](full-size-runs.md) had freezes of 26 s, evictions, and viewers that were never admitted. Their reports gave no cause, so a report now has the
state of each frozen viewer's sessions, once a second.

**The first guess was the relays' stalls, and it was wrong.** With 66 relays stopped for up to 65% of the time, and a third of them lost, the simulator recovered in 880 ms and evicted no one.
Sorted by host, the real freezes were all or nothing. Nine of the ten hosts on which most viewers froze at once had a load generator that was 53 to 640 ms late, and no evicted viewer was on a valid host.

| Cause | How it was found | Change |
|---|---|---|
| A late load generator sent no uplink packet until its socket was empty. Every viewer then searched, which kept the socket full | Real processes, below: handshakes timed out after 5 s without a packet | It reads only what arrived before its tick, and sends meanwhile |
| An answer over 1 s late did not count as congestion, since a round trip is capped at 500 ms | The same run: 20 handshakes pending at a round trip of over 500 ms | Congestion counts from the answer's arrival |
| Each brief recovery ended the search, and the next stall started it at full rate: 12 to 30 handshakes a second, indefinitely | In a later run, 400 viewers of one host kept 16 to 32 handshakes pending for 33 s, through the tunnel that fed their relays | The dialer's limits |
| Refusals during stalls were counted over the whole show. The sixteenth closed the primary | Reading the code. In a test, three stalls of 0.9 s among full relays evicted the viewer | A frame resets the count, and nothing counts in the first 2 s of a stall |
| A refusal as too far started the search for the viewer's own region only if no other answer was awaited. Distant answers looked overdue, so one always was | `world.toml`'s far regions, simulated; then the same in that later run, for up to 35 s | The search follows from the state, and a refusal measures the round trip |
| A relay's first list was a uniform sample, and its second redirect named any relay of the world | Reading the code; not measured alone | Top-level regions take turns in the list, and redirects prefer the relay's own |

Which of these caused the first runs' 44 evictions is not known. A relay closes a session after 15 s without feedback, which the first cause allows; no local run had an eviction.

Real processes: 250 viewers on one thread, and 20 relays. Another process takes 60% of that thread's core for 14 s, in bursts like `cpu_stall`'s, and all of it for 1.5 s. The longest freeze of each run, in ms:

| | The old viewer | With the dialer |
|---|---|---|
| The old load generator | 13,967; 5,800; 13,233 | 7,011; 5,944; 4,756 (an earlier version, without the budget and the memory of stalls) |
| The new one | 678; 1,456; 667 | 322; 156 (533 with that earlier version) |

**Most of this gain is the harness's.** A load generator runs its viewers on the packets' timestamps, so its own lateness no longer shows as a freeze, unless it starves the relays of feedback. Such a run is still invalid.
A viewer's own stop is `viewer_pause`. With five of 0.6 s, relays stopped for 30 to 60% of the time, six pauses of 8 relays and the loss of 6, two valid runs of 150 viewers recovered in 865 and 1,243 ms, without an eviction.

In the simulation of 1,200 mostly distant viewers, who join 200 relays while a third are down, 8 waited 4 s or more, and one of those was never admitted. Now all are admitted in under 2 s.

## The dialer

`Dialer` opens every connection. The search for a relay, the search for frames, hints, retries, regions, standbys, alternatives and redirects pass it a count and filters. It replaced
their separate loops, their tests for a usable session, and their rules for congestion. [Its limits](../docs/watching.md) came from these attempts:

| Limit | Result |
|---|---|
| Only a token bucket, of one handshake in 250 ms while answers are late | The same 4 failures in 240 fresh runs as before. It does not help while no answer arrives |
| At most 6 pending while media arrives without answers | No effect on a link that delivers in bursts: 54 handshakes in 3 s with and without it, since each burst closed the pending ones |
| The slow bucket for 1 s after a search that the primary outlasted | The same link: 4 a second instead of 12 to 30 |
| A budget of 64, which playback refills | It ends the restarts of the search for frames. A total silence of 1 s lifts it, since finding 10 of 200 relays takes about 100 handshakes |
| Charging the retries of failed relays to that budget | Not built: a long partition would empty it, and a returning relay among nine would then take 9 s to find |

The review's priority queue was not built. The planner calls the dialer in the order of priority, and the two searches keep their own steps: one widens while nothing answers, and the other is bounded because relays do.

On seeds 20271100 to 20271111 of the 18 regression files about sessions, and on 40 generated scenarios, one commit failed 7 of 256 runs with the old viewer and relay lists, and 2 with the new.
The five were `joins_in_other_regions`. Both versions recover in 2,101 and 2,129 ms on two seeds of `search_fills_stalled_uplink`, whose link is unusable until 2,037 ms after the fault.
No other row's bad seconds or longest freeze changed by more than 2%. With the later changes, 250 generated scenarios from seed 20272000 all pass.

In `SearchTraffic`, five seconds of a link that stalls for 900 ms at a time cost 44 to 150 handshakes without the memory of stalls, the budget and the longer congestion, and at most 26 with them.
Eight seconds of a source that returns only briefly cost 125, and at most 25.

## Open

- Relays that are also cut off from each other have no census, and failed relays dilute the candidates. Viewers could report the candidates that did not answer.
- The sample has not run on real processes with over 256 relays, nor the census with over 80 relays or in a browser. Frames that return late are tested only on `SourceCensus` itself.
- The viewers behind one saturated tunnel or link can still freeze for seconds, as in T24-1. The dialer only keeps them from prolonging it.
