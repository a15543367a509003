# Slow parents, stalled encoders and slow relays

## Problem

On 60 crowded machines, only 63% of the relays' frames had every layer, and viewers on a quiet machine had 84% good seconds below a crowded ancestor,
against 93% below quiet ones. One cause was [shedding](shedding-by-lag.md). The other is the tree: a relay had one source of detail, so each stall of an ancestor
delayed its frames. A stall of over 40 ms also swapped the paths, and the new path sent only the newest frame's detail, so the frames in between stayed incomplete.

## Options

| Design | Rule |
|---|---|
| Before | Swap the paths when the second one's base layer has waited 40 ms |
| Rank by delay | Also move a parent behind all other relays for 60 s if its base layers lag another's by a mean of 4 ms |
| Shallow tree | Tiers grow by 16 instead of 4: 2, 32, 512. One constant; a root then has up to 32 children |
| Fetch | The second parent announces each complete frame, and the child requests what is still missing 4 ms later. A stall swaps no path |
| Fetch and rank | Both; commit 93c30d65 |
| **Fetch and swap (chosen)** | Fetch, and prefer the second parent while the first lags it; commit 205c5b3b |

Simulated: `crowded_hosts` with 100,000 points, 30 s, two regions, and shedding turned off in every design. Cells list the seeds.

**Every relay stalls for 4 to 36% of the time.** 40 relays and 160 viewers; the last two columns have 200 relays and 400 viewers.

| | Incomplete frames at relays, % | Switches a minute, p95 | Changes of parent | Between relays, Mbit/s | 200: incomplete, % | 200: switches |
|---|---|---|---|---|---|---|
| Before | 1.72, 1.73 | 37, 43 | 368, 350 | 2,244, 2,187 | 2.09 | 61 |
| Rank by delay | 1.85, 1.71 | 48, 46 | 339, 346 | 2,238, 2,190 | 2.05 | 54 |
| Shallow tree | 1.33, 0.93 | 32, 28 | 473, 318 | 2,235, 2,171 | 1.38 | 37 |
| Fetch | 0.00, 0.01 | 15, 19 | 73, 50 | 2,447, 2,390 | | |
| Fetch and rank | 0.00, 0.01 | 16, 18 | 68, 56 | 2,426, 2,386 | | |
| Fetch and swap | 0.00, 0.01 | 15, 19 | 76, 54 | 2,441, 2,387 | 0.24 | 19 |

The changes include each relay's first choice. With 200 relays, some second parents have no viewer, and so no detail to offer.

**A third of the relays send 25 ms late.** A complete frame's mean age at the relays is about 73 ms without that.

| | Mean age, ms | Between relays, Mbit/s |
|---|---|---|
| Before | 87.5, 91.6 | 2,174, 2,234 |
| Rank by delay | 76.3, 79.6 | 2,187, 2,250 |
| Shallow tree | 85.7, 89.2 | 2,165, 2,218 |
| Fetch | 80.3, 85.7 | 2,541, 2,699 |
| Fetch and rank | 75.9, 79.3 | 2,223, 2,273 |
| Fetch and swap | 75.9, 79.3 | 2,222, 2,273 |

- **Ranking cannot help against stalls.** Every candidate stalls, at different times, and a stall is over before a mean has moved.
- **Fetching alone pays for a constant delay twice:** each frame waits for the request, and arrives on both paths.
- **Ranking all candidates gained nothing over exchanging the two,** and it gives up disjoint paths and the bound on a relay's children.
- **The shallow tree** only removes one of three stalling hops, and triples a root's traffic.

Without faults, the simulated backbone carries the same bytes as before (1,225 against 1,226 Mbit/s). On real processes without stalls, 5% of the frames
caused a request, for some of their layers, so the traffic grew by less than that.

### Why a notice, and not a timer

A child could request detail that is later than usual without any notice. But an encoder's time varies by tens of milliseconds, and each slow frame would
then be requested by every relay at once. A notice proves that the request will help. A parent that sends unless the child has acknowledged the frame
was rejected too: it would send duplicates to every stalled child. Neither was built.

### Fewer changes of path

Fetching alone left about 220 changes in a run. Two rules brought that to 73: a relay that has announced a frame in the last 300 ms bridges an overdue one without a
swap, and a silent parent is probed only once no path has frames. A probe after 92 ms had taken long stalls for failures.

The swap's first version also counted frames that were over 40 ms late. One slowdown then kept a relay from its first parent for a minute, which
`UpstreamFaultTest` caught. Such frames are left to the path selector, which has its own backoff.

## Long links

A root has no second parent with the same stream. At 140 ms from the stage, parity covered a loss of 0.5 to 5% after its first round trip. A loss of 0.01% did
worse than 0.05%: the estimate had decayed before the next loss, and 1.3% of the frames waited 280 ms for a retransmission. Fetching halved that, by covering the children.

A link whose round trip exceeds 40 ms now keeps one parity row until eight times the mean distance between losses has passed. Switches a minute fell from 10, 6 and 3 to 0, 0 and 3,
for 1.5% more encoder egress, and nothing without loss. Fetching between the two roots was not built: it needs an edge against the order that rules out cycles.

`world.toml` with 42 relays and 200 viewers went from 1.40 to 0.28% incomplete frames and from 27 to 20 switches, with the same recovery of 483 ms.

## Stalled encoders

A root tolerated a lagging encoder only while its audio arrived, and a stall stops that too. So roots failed over at each stall of over 40 ms. With a standby that encodes only the base layer,
viewers then saw 3 to 7 frames without detail. A root now also waits through a silence of three times the recent ones that ended by themselves, if the encoder's frames have lagged too, and for at most 100 ms.
An encoder without such a history is still left after 40 ms.

| Encoders stall for 15 to 30% of the time; means of 6 or 12 seeds | Switches a minute | Bad seconds, % |
|---|---|---|
| Pool of two, before | 50 | 0.25 |
| **Waiting (chosen)** | 34 | 0.35 |
| Waiting after any silence, even without lagging frames | 31 | 0.21 |
| Pool of four with stalled relays, before | 23 | 0.19 |
| Waiting after any silence, up to 80 ms | 24 | 0.11 |
| Releasing the standby's whole frames without changing the path | 22 | 0.22 |

The bad seconds vary as much between sets of seeds as between these rows. The third row lost because jitter of the rigs' audio alone would then delay the failover after a crash. The last
row tested a wrong guess: that most switches came from changes of stream, while the two roots of a region followed different encoders.

## A relay's own stalls

No parent can hide these. The [playout margin](playout-margin.md) follows the lateness that a viewer has seen, so each rare stall of about 100 ms froze the relay's viewers.
Short stalls predict long ones, and the relay reports them as `frame_jitter`. The margin is now at least six times that jitter beyond 10 ms, up to 60 ms. On eight seeds of
`stalled_parents.toml`, bad seconds fell from 2.18 to 0.17% and switches from 16 to 10, and the 99th percentile of the excess age rose from 125 to 129 ms. No other factor was tried.

## Viewers on a slow relay

A viewer cannot tell its relay's delay or loss from its access link's, and a standby carries no frames to compare. So each relay measures itself, and a viewer compares the reports of one region.
The loss is the lower quartile among the relay's streams, which access links rarely share.

Simulated for 50 s with 12 relays, four of which stall for 30 to 50% of the time, and 96 viewers; two seeds:

| | Viewers that moved once; twice | Mean peak age in the second half, ms | Good seconds, % |
|---|---|---|---|
| Without the rule | 0, 0; 0, 0 | 120, 124 | 99.66, 99.55 |
| With it | 26, 25; 1, 0 | 110, 113 | 99.69, 99.55 |

When every relay stalls for 4 to 36%, 2 of 160 viewers moved in 30 s, so the rule gains nothing on `crowded_hosts`.
The simulator has no loss at a single relay, so only unit tests cover that part.

## Real processes

`crowded_hosts.toml` at `cores_32` on 32 cores, with relays and encoders stopped by signals for a median of 17% of the time. Commit 960c27b4, with a trace of each layer's arrival;
it precedes the sections on stalled encoders and on a relay's own stalls. One run each. The release before had 98.0% without stalls, and 92.2, 97.2 and 93.0% with 178, 86 and 186 switches on seeds 1 to 3, on another machine.

| Stalled | Good seconds, % | Switches a minute, p95 | Incomplete frames at relays, % |
|---|---|---|---|
| Nothing | 98.6 | 24 | 0.00 |
| Relays and encoders, seeds 1 to 5 | 97.8, 98.2, 96.9, 93.4, 97.2 | 50, 52, 77, 125, 95 | 0.03, 0.09, 0.04, 0.15, 0.08 |
| Only relays, seed 1 | 99.0 | 32 | 0.01 |
| Only encoders, seed 1 | 99.0 | 31 | 0.00 |

The machine's own host was crowded during seed 4: its CPUs waited for 164 s, against at most 15 s in the others. The tree no longer loses detail. What remained were single gaps of 100 to 167 ms,
and frames that the encoder had reduced: 0.8 to 3.4% of them, and 15% on seed 4.

With both later changes (commit dd5527fe, no trace), the run without stalls had 99.6% and 20 switches. Seeds 1 to 5 had 98.5, 99.4, 96.3, 98.3 and 98.4%, a mean loss of 1.4 points,
and 88, 57, 105, 41 and 99 switches. The aim was 40. The simulator does not reproduce that many, and they were not traced; the encoder's reduced frames are the first suspect.

## Waiting longer for a stalled encoder

In a real trace with a pool of two, the largest bursts of switches were failovers after stalls of just over 100 ms, each of which gave every viewer three or more frames without detail. A limit of 150 ms lowered the simulated switches on
six of six seeds, from a mean of 14.4 to 10.2, at the same good seconds. It was not kept: when such an encoder crashes, the freeze grows to 175 ms, and `SlowParentTest` allows 140.

A stall margin of 90 ms instead of 60 raised `stalled_loaded_relays.toml` from 93.1 to 95.1% on one seed, changed nothing on another, and added 12 ms of age. It was not kept either.
