# A sample of relays for each viewer, and a census of the relays without frames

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

## Open

- Relays that are also cut off from each other have no census, and failed relays dilute the candidates. Viewers could report the candidates that did not answer.
- GATE-1's seeds have at most 18 relays, so the census does not run in them. Their cause is still not traced.
- The sample has not run on real processes with over 256 relays, nor the census with over 80 relays or in a browser. Frames that return late are tested only on `SourceCensus` itself.
- **The single dialer was not built.** `ConnectionPlanner` and `SourceSearch` still pace their handshakes separately, and hints are one more path. One queue and token bucket would change the
  timing of every marginal seed, so it needs the whole gate on fresh seeds.
