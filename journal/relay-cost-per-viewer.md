# A relay's CPU time for each viewer

## Problem

A viewer at the base layer cost 0.8 ms a second on two overloaded relays, and 0.45 to 0.55 on a sole one. One send for each frame was estimated at 0.15.

## Profile

`relay_benchmark` with 600 viewers at the base layer, one packet a frame, on a VM with other work. A frame took about 15 µs.

| Part | Share |
|---|---|
| The kernel, which on loopback also delivers each packet | 48% |
| Our code: no function over 5.4%, and the largest ones wait for memory | 45% |
| AES-GCM | 5% |

The suspects were innocent. Sound travels inside the base layer's packet, a stream has no timer between frames, feedback comes every 130 ms, and one `sendmmsg` carries 64 viewers.
A frame's cost is its one pass through the kernel, and the cache misses on its sender, session and key.

## Changes

Two alternating runs each, side by side on that VM; ms for each viewer-second. The changes were measured only together.

- While one stream is served, the next three load their sender, queues and key into the cache, one step each.
- If no detail has arrived yet, the base layer's pass also does the rest of a sender's work, which saves a second visit with a cold cache.
- Parity adds a fragment's last bytes with one overlapping vector. It was 9% of a profile of `world.toml`'s viewers.

| | Before | After |
|---|---|---|
| Base layer, 600 viewers | 0.54, 0.56 | 0.45, 0.50 |
| 4.7 Mbit/s, 400 viewers | 0.86, 0.93 | 0.83, 0.88 |

## Not built

| Idea | Estimate | Why not |
|---|---|---|
| Send every second frame together with the next | A third less, the only way to 0.25 | It adds 33 ms. A relay that falls behind already does it, by [padding](cpu-starvation.md) |
| Feedback for every second frame at full detail | 12% | Cellular links need every message |
| Connected sockets, to skip the route lookup | 4% | One system call for each viewer |

## Result

On a quiet VM at `dd5527fe`, with another load test on its other cores, a viewer at the base layer costs 0.42 ms a second, with and without standbys. The aim was 0.4, and the goal 0.25.

The simulator's cost table is unchanged. Against one measurement of the ten relay workloads, it is within 13% on the seven that mostly send frames, and about 30% too low on
`idle`, `churn` and `refusals`. A new fit would change every metered scenario of the gate, and needs a second measurement.
