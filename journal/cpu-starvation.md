# Relays that are starved of CPU

## Problem

With all four relays of `starved_relays.toml` at 0.2 of their CPU, real processes gave 0 to 17.5 frames a second.
[overload.md](overload.md) took that for the cost of the base layer. A count of each relay's messages every 200 ms showed a
congestive collapse instead:

1. A socket was read until 1,024 datagrams had been handled. With 20 ms of CPU a second, no timer ran for up to 2 s, so the relay
   shed no detail and sent no frame.
2. Stalled viewers then sent each relay up to 700 hellos a second, and nodes reconnected. OpenSSL and its allocations took up to 40% of the CPU.

The simulator shows neither: it runs timers after 64 packets, and a handshake costs it only packets.

## The floor

System calls are not the unit: one `sendmmsg` carries many viewers. The kernel's cost is about 11 us for each GSO batch, and a short packet
ends a batch, so each frame was one. Voxcast's own code adds about 10 us with cold caches. For the busiest relay, with 40 viewers and
30 ms of CPU a second, estimated from a profile:

| Work | ms a second |
|---|---|
| 20 frames a second for each viewer | 17 |
| Feedback, pings and pongs | 5 |
| The base layer from upstream, children and timers | 3 |
| The limiter's stops | 3 |

That leaves almost nothing to drain the backlog of the first 300 ms, and one handshake is 100 ms of the budget. Padding lets all frames
that wait for a viewer share one batch, so a relay gets cheaper as it falls behind: at five passes a second, a quarter of a batch
for each frame.

## Steps

Real processes, 80 viewers, all relays at 0.2 for 7 s, on five or six cores of a shared 32-core machine. Each row adds to the one above;
the changes within a row were measured only together.

| Change | Runs that keep P3 and P5 | Lowest frame rate | Recovery, ms |
|---|---|---|---|
| Read a socket for at most 1 ms | 1 of 6 | 1 to 17.5 | 1,365 to 3,365 |
| Fewer pings, pongs and subscription retries; audio waits for the next frame | 3 of 6 | 2 to 17.5 | 1,173 to 3,345 |
| Padding | 7 of 9 | 8 to 18 | 823 to 2,541 |
| Drop hellos in a socket filter; count a sample with 120 busy ms as overloaded | 5 of 9 | 12.5 to 18.5 | 1,077 to 2,466 |
| Keep dropping until utilization is under 70%, then readmit gradually; no search for parents; discard stale detail | 8 of 9 | 17 to 19 | 889 to 2,102 |

Wrong guesses:

- With padding, more frames seemed nearly free. Sending 24 instead of 20 passed 2 of 6 runs, against 5 of 6.
- The socket filter alone showed no gain. Whenever utilization dipped under 90%, it let in a dozen waiting handshakes, which stalled the relay
  for 400 ms. It was not measured again without the filter.
- The handshakes from nodes looked like children that reconnect. Keeping a connection whose media still arrives delayed the recovery from a
  one-way cut, failed `UpstreamFaultTest`, and was removed; the last two rows include it. The likelier source is a relay that
  takes its own backlog for a failed parent.
- Runs on a busy 8-core machine were useless: the relays had shed detail before the limit, which is a multiple of their recent use.

## What cannot hold

A relay that already sends only the base layer has just a third of the frames, and batching, left to shed. A sold-out show of that kind held at 0.6.
In generated seed 11148, the limited relay may handle 210 packets a second, and the base layer and audio from upstream alone were 160. Its
viewers must move, and the seed passes.
