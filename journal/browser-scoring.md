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
those figures incomparable with new ones. The baseline in [the first comparison](#the-first-comparison) is
therefore `e416041`, which still has the previous release's codec, client core and rate control, with these changes:

- The browser scoring of `a0e0e4b`, and those two commits.
- `web/` from `d46c503`, with `codec/ladder.cpp` added to its WebAssembly sources.
- `cubic`, Debian's default, instead of `bbr` in `tcp_stream.cpp`.

## The first comparison

The arena at `cores_8` with eight browsers: commit `7e82b40` against that baseline, on the seeds 20270201 to 20270203.

| | This version: WebRTC | Baseline: WebSocket under CUBIC |
|---|---|---|
| Good seconds of browsers, % | 72.0, 88.1, 93.0 | 33.2, 61.6, 56.2 |
| Good seconds of native viewers, % | 88.1, 91.4, 97.7 | 91.1, 97.9, 97.4 |
| Browsers without the LTE trace, % | 78.1, 92.1, 98.3 | 32.8, 60.4, 55.7 |
| Native viewers without it, % | 89.5, 92.8, 98.9 | 91.6, 99.1, 98.3 |
| The browser on busy Wi-Fi: good seconds, % | 69, 83, 98 | 0, 8, 6 |
| The same: Mbit/s | 15.2, 8.0, 14.5 | 2.5, 2.4, 3.7 |
| Browsers' geometry error, mm | 4.3, 4.2, 3.9 | 8.1, 6.8, 7.9 |
| Browsers' luma, dB | 31.0, 31.6, 31.3 | 30.1, 30.8, 29.6 |
| Failed required criteria | None | P5; P3 and P5; none |
| Time that the cores waited for their host, s | 388, 216, 6 | 521, 48, 67 |
