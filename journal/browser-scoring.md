# Scoring real browsers

## Problem

The load test's links carried only the datagrams of viewers inside the harness. A browser needs its own TCP and UDP to
suffer the link, and the page must not contain test hooks.

## Decisions

| Link | Result |
|---|---|
| A TCP and UDP proxy | Not built: it ends TCP at the proxy, so congestion control never sees the loss |
| veth with netem | Not built: the test kernel lacks netem, and it would be a second link model |
| Two TUN devices and the existing `EmulatedLink` | Chosen. Packets are 0.1 to 0.9 ms late at p99 |

A script injected through the DevTools protocol observes the page's messages to and from its worker. It also scored the
previous release's page unchanged. The harness cannot read encrypted packets, so P1 is checked by the checksum of the
decoded points. That changed from XXH3 to XXH32, which JavaScript computes in 8 ms for a million points; every tenth
frame is checked.

## The machine matters

A native viewer's decode is charged its thread's CPU time. A browser is real, takes about a core, and also waits for one.

| Arena with 8 browsers on 32 virtual cores, over WebSocket with CUBIC | Native good seconds | Browser |
|---|---|---|
| 40 native viewers | 98.6% | 67.3% |
| 600 native viewers, 4 encoders | 97.1% | 62.7% |
| The same, beside unrelated simulations | 30.7% | 10.6% |

All three runs were valid by the harness's own scheduling delays, which are measured at real-time priority. With 600
native viewers and bitstream version 2, over 40 threads were runnable and the host took 10% of the time. Running the
nodes at nice 19 then made both kinds of viewer worse, so browser figures use the smaller audience.

## The baseline

Two later changes of the harness, `0bf86dc` (frame age at the browser's own ticks) and `b3741e4` (Chromium's priority), made
those figures incomparable with new ones. The baseline in [the performance page](../docs/performance/clients.md#browsers) is
therefore `e416041`, which still has the previous release's codec, client core and rate control, with these changes:

- The browser scoring of `a0e0e4b`, and those two commits.
- `web/` from `d46c503`, with `codec/ladder.cpp` added to its WebAssembly sources.
- `cubic`, Debian's default, instead of `bbr` in `tcp_stream.cpp`.
