# The relay tree and upstream failover

An encoder fault may freeze viewers for 100 ms and a relay fault for 250 ms, with etcd down and dead nodes still listed.
That rules out detecting a failure and then connecting: a handshake to a far region alone takes 240 ms. The second path
must already be delivering. All figures here are simulated.

## Shape

| Option | Assessment |
|---|---|
| A heap over the sorted relay list | Not built: one relay leaving shifts every later index |
| Each relay takes any better-ranked relay by rendezvous hash | Not built: neither fan-out nor disjoint paths are guaranteed |
| Tiers by rank, parents by rendezvous hash with bounded load | Chosen |

Removing one of a region's 100 relays changes the first parent of 3.4 relays on average and 25 at worst. The minimum is
the removed relay's own children, 1.0 on average; the rest comes from relays that move up a tier and from the load bound.
Such moves are made before the old path is dropped: while 15 nodes joined one after another, no frame interval exceeded 50 ms.

## Second parents that are not first parents

At first every inner relay was first parent to some children and second parent to others. Inner relays send the most, so a loss of the
busiest relays cut both paths of many. Now half of each tier forwards all layers and the other half only the base layer, which also makes
the paths disjoint without a search. Tiers grow by 4 instead of 6 to bound the fan-out. Removing a relay now moves 3.8 on average and 30 at worst.

| Fault, in `relay_backbone_test.cpp` | Mechanism | Bound on the gap between frames |
|---|---|---|
| Every first parent of 30 relays dies | The above | 67 ms |
| Both parents of a relay die | Requests probe a parent after two missing frames, instead of a wait for six | 140 ms |
| Both roots of a region 40 ms from the stage die | The next two relays keep idle connections to the encoders | 220 ms |

Encoders are not probed that early: replacing one starts another, which a 100 ms stall of a busy host does not justify.

## Control traffic

Subscriptions were repeated every 50 ms only to sample round trips for the old overload signal. At 250 ms, the busiest relay sends 8, 15
and 18 kbit/s with 10, 50 and 200 relays, instead of 38, 101 and 129. What growth remains is its number of children, at most 10.

A relay whose egress limits its viewers now requests two layers more than they get. With 14 relays whose viewers get 8 layers, that
cut the traffic between relays from 102 to 83 Mbit/s with the same good seconds.

## Two speeds of change

Failover is immediate, 40 ms after the second path's copy of a frame. Returning at once to the preferred encoder would
flap, since an encoder short of CPU is punctual exactly while nobody wants its fine layers. Never returning would leave
subscribers spread over several encoders, each at full cost. So a return follows a trial under full load, with backoff.

In `scenarios/encoder_faults.toml` at `cores_8`, the longest broadband freeze was 78 ms over a crash, a pause, both one-way cuts,
a cut from the rigs, a failover without etcd, a CPU limit and a double fault.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| An encoder that could send but not receive left viewers at 2.65 of 4 layers over a 4 s fault | Its base layers kept arriving, and counted as a sign of life | Only answers to requests count; over 3.7 layers |
| With 4 of 6 encoders cut off from the rigs, a 1,767 ms freeze | Each newly tried encoder got 1.5 s to start before the search went on | No such allowance once an established encoder is idle; under 500 ms |
| With 12 of 16 cut off, a freeze until the fault ended | Roots tried only six encoders, so that a break in the show does not start the whole pool | They try all, once, in the 2 s after the last frame; 1,458 ms |

Still open: after half of 200 relays crash, 3 viewers on two relays freeze a second time, which puts recovery at 2.2 s. The guess was
that a fallback subscriber lost its only source when a better-ranked one displaced it. Displaced subscribers are now served
until they have moved, but the figure did not improve (2.1 s before), so the cause is elsewhere.

A path without frames is ambiguous: it has failed, or the rigs are off. Treating it as a failure would make 200 relays
search the whole cluster at every break in the show. Publishers therefore report whether they reach an encoder.

## Off-air frames

A relay with a stale membership must not pass a rehearsal to the audience. A state message sent ahead of the frames can be
lost while they arrive. A flag in every layer and audio packet would work, but touches the media format and every store.
Instead a publisher suspends a relay's media until that relay echoes the new state. The crew loses a round trip of frames
for each tier when a show goes on hold.

## Relays that reach only the encoders

With every relay cut from every other for 15 s, only the two roots and two fallback subscribers of each region had frames, and viewers
had to find those. A publisher now serves the base layer to a subscriber that it has refused for 500 ms and that has no other source.
Simulated:

| Relays | Recovery before, ms | After | Good seconds before | After |
|---|---|---|---|---|
| 20 (6 and 12 seeds) | 1,087 to 5,193 | 902 to 972 | 0.97 | 0.83 |
| 200 (3 seeds) | 15,127 to 15,190 | 1,033 to 1,083 | 0.62 | 0.43 |

Good seconds fall because a viewer with fresh base layers no longer searches for a relay with detail; P3 and P5 come first. The delay keeps
ordinary failovers off the encoders: with 60 relays, `encoder_egress_peak_ratio` is unchanged in `keyframe_storm`, `encoder_faults` and `region_loss`.
