# Why browsers lost seconds

## Problem

With datagrams, eight browsers in the arena had 79% good seconds beside 95% for native viewers, and 60% beside 90% on a
busy host. Of the 169 bad seconds of that run, 56 lacked detail, 51 were late, 47 froze and 15 had too few frames.

Real runs varied too much with the host's load to compare designs: the first fix measured 48% beside 80%. A temporary
patch therefore made the simulator's viewers resemble browsers: 60 Hz, frames that appear one refresh after their
selection, and decodes that take 2.5 times as long, with a log-normal sigma of 0.25 and a preemption of 15 ms on average
in every twentieth.

## Playout

24 such viewers on busy Wi-Fi for 40 s, one seed. Repeats on slightly different code differ by up to three points.
Native viewers get 99%.

| Change | Good seconds, % | |
|---|---|---|
| The scorer's display ticks just precede the viewer's | 75.7, against 90.5 | A fault of the scorer; see below |
| The playout buffer knows the display lead | 88.5 to 91.0; freezes fell from 48 to 17 | Kept. It also serves C API callers that predict their display time |
| Replace a frame before its age reaches 395 ms | 91.0 to 90.5 | Dropped, although it gained 0.8 points in the whole arena |
| Also stop waiting for detail earlier, by the 97th percentile of decode overruns | 91.1 | Dropped. Also cutting detail by that margin lost a point in the arena |
| Playout delay at most 318 ms, not 335 | 88.1 to 91.4 | Dropped: nothing on top of the last row |
| Upsample for 70% of a frame interval, not 85% | 88.1 to 89.4 | Dropped |
| Keep the gate's assumed lead of 14 ms as slack, when the real one is known | 88.1 to 94.8 | Kept. My first version spent it on waiting for repairs |
| Decode a complete frame 50 ms early, not 20 | 88.1 to 96.0 | See the next row |
| That slack, and a lead of twice the recent peak overrun, from 20 to 70 ms | 88.1 to 98.2 | Kept. Native viewers' figures were identical on eight seeds |

The scorer sampled a frame's age on a planned 60 Hz grid with a random phase. Native viewers display on that grid, but
a browser has its own, so each of its frames counted as on screen for up to 17 ms after its last refresh. The model
found this by accident: its lead of 17 ms was 0.3 ms longer than a refresh.

## Decoding

After these changes, real browsers had 85.7% beside 96.1%, and 49 of 60 bad seconds lacked detail: on slow links,
upsampling did not fit the decoder's time.

| Suspect | Finding |
|---|---|
| WebAssembly's speed | About twice the time of AVX-512. With the faster codec it is 1.6 times: 22 ms for 489,000 points |
| A `MessagePort` copies transferred buffers | No: 0.2 ms for 10 MB there and back |
| The copy out of WebAssembly, and thread switches | Usually 0.3 and 1 ms a frame |
| Waiting for a core | Likely: decodes of equal size took 14 to 28 ms. Native viewers' decoders run at nice -10 and are charged only CPU time |
| One decoding thread | Several workers were not built. The low rungs, which lack the time, have no slices to divide |

The harness now gives Chromium nice -10 too. Together with the faster codec, that gave 90.9, 94.8 and 93.7% on three
seeds; the two were not measured apart at that scale. With 600 native viewers the machine has no core to spare, and the
priority shows no clear gain. The runs alternated:

| Seed | Nice 0: browsers, native, wait for the host | Nice -10 |
|---|---|---|
| The file's | 61.9%, 84.0%, 728 s; P3 failed | 58.2%, 72.9%, 670 s |
| 2 | 75.3%, 86.5%, 371 s | 77.0%, 82.5%, 386 s |
| 3 | 74.4%, 86.8%, 320 s | 85.7%, 88.7%, 67 s |

## WebSocket recovery

A WebSocket run failed P3 with 2,187 ms. The metric counts any freeze over 183 ms that starts within 2 s of a fault, and
Linux waits at least 200 ms to retransmit after a burst of loss. Six browsers ran `benchmarks/browser/busy_wifi.toml` on
eight overloaded cores, once each:

| Transport | Seconds with such a freeze, of about 240 | Recovery, ms | Relays' cores |
|---|---|---|---|
| WebSocket | 21 | 2,216 | |
| WebSocket, with a minimum timeout of 20 ms and no backoff for thin streams | 2 | 0 | 0.19 |
| SRTP | 3 | 0 | 0.23 |
| Data channel | 4 | 0 | 0.26 |

The minimum timeout needs Linux 6.15. The other option was not measured alone.
