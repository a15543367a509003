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

## Huge pages, shared block contents, and wakeups

The profile stayed flat, but its largest entries were prefetch instructions, which wait for the page tables. Only relays with several threads had huge pages. Each sender also copied, compared and cleared a `BlockContent` of nine cache lines for each block.

`relay_benchmark` on a machine with other work, with the variants side by side. The band is `band.toml` at 25 s with 50 viewers of 22 Mbit/s.

| Change | Measured on | Before | After |
|---|---|---|---|
| Huge pages, through a glibc tunable | 900 viewers at the base layer: user time over kernel time | 1.07 | 0.94, 0.91 |
| Huge pages in the relay, and one shared `BlockContent` (kept) | The band: ms for each viewer-second | 5.15, 5.30, 5.76 | 4.58, 4.78, 5.17 |
| Every sender's timer rounded up to 2 ms | The same. Wakeups fell from about 1,470 to 620 a second | 4.58, 4.78, 5.17 | 4.25, 4.16, 4.61 |
| The same on a saturated machine | | 4.22, 4.08, 4.12 | 4.10, 3.78, 3.92 |
| Rounded only where that adds at most a quarter to the wait (commit `67df49ca`) | The same saturated machine | 4.22, 4.08, 4.12 | 4.37, 3.97, 4.06 |

Rounding every timer would slow the pacer behind a policer, which runs at only 1.3 times its stream's rate, below that rate. The bounded form is safe, but showed no gain, and changes the timing of every large scenario. It has not run on
a quiet machine, where a wakeup costs more, and is the first thing to try again.

What is left in the band: `sendmmsg` 25%, sleeping and waking 12%, AES-GCM 10%, copying and parity 10%, the upstream 7%. Sharing `LevelSelector`'s table of costs among a stage's viewers would save about 4% at the base layer, and was not built.

On quiet 32-core VMs, `base_900` cost 0.434, 0.384, 0.398 and 0.427 ms, against an aim of 0.4. The two high values were each a fresh VM's first run. The relays of `band.toml` use 0.99 to 1.02 cores, 1.3 times the baseline's 0.77, against an aim of 1.25.
Their viewers get 16 to 18 Mbit/s instead of about 10.
