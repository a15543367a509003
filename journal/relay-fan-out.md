# Relay fan-out: CPU per byte, and residence time

## Problem

At the baseline a relay had one thread, and already used GSO and `sendmmsg`. With 100 viewers at
20 Mbit/s and GRO it delivered 4.1-5.2 Gbit/s per core, against a target of about 7. A base layer
waited 17-19 ms at p99, against a target of 5. Later figures are in [release-figures](release-figures.md#relay-performance).

## Roofline and profile

A viewer's frame is 72 packets. On Zen 5 with GRO, the bare loop spends 58 µs on it and the relay 92
(both under `perf record`):

| µs per viewer and frame | Bare loop | Relay |
|---|---|---|
| Kernel, mostly `sendmmsg`, loopback delivery and waking the receiver | 41 | 47 |
| AES-GCM | 15 | 15 |
| Our code and libc | 1 | 30 |

The gap is our 30 µs, and it is flat: the copy that gathers a packet's parts is 3.8% of all time, and
no other function exceeds 1.4%. It is spread over choosing units, writing block headers, cutting
packets, and feedback.

## Attempts

Gbit/s per core with GRO, 100 viewers, on 8 cores of a shared Zen 5 machine; three interleaved rounds.

| Change | Before | After | Kept |
|---|---|---|---|
| libipsec-mb instead of OpenSSL 3.0 (102ac95) | 5.2, 4.2, 4.1 | 7.7, 8.6, 8.0 | Yes |
| Base layers first, detail in batches (e07f1d3) | 7.7, 8.6, 8.0 | 7.3, 7.8, 8.3 | Yes, for delay |
| One session lookup per burst (b9ef41c) | 7.3, 7.8, 8.3 | 7.9, 7.9, 8.4 | Yes; within noise |
| Flat hash map of session ids; nonce built from words | 7.5, 7.8, 7.2 | 8.3, 6.4, 7.7 | Yes; within noise, 1.3 points less in the profile |
| Send buffer of 64 KiB instead of 256 | 7.7, 7.2, 7.1 | 7.6, 7.1, 7.1 | No |
| Of 128 KiB | The same | 8.0, 7.9, 7.2 | No |
| Of 1 MiB | The same | 7.6, 7.1, 7.5 | No |
| Reading feedback at most once a millisecond | The same | 7.9, 7.7, 7.5 | No: about 5%, but it would add up to 1 ms to clock and round-trip samples |
| mimalloc | 8.3, 6.4, 7.7 | 6.9, 7.8, 7.5 | No |
| Huge pages for the heap | The same | 7.6, 8.0, 7.4 | No |

Encrypting one full packet, best of 200 rounds:

| Method | ns |
|---|---|
| OpenSSL 3.0 | 873 |
| libipsec-mb from one contiguous source (the roofline) | 131 |
| Copy the parts, then encrypt in place (used) | 177 |
| Copy ten packets, then encrypt them | 167 |
| Incremental interface over the parts, without a copy | 172 |

## Shared blocks

A sender now names a block's content, and the frame store serializes it once, with room for each packet's
header. The sender writes its 12 bytes there and the cipher reads the shared copy, so a viewer costs no gather,
header or allocation. Fragments are filled on first use, so a cache miss costs what every viewer did before.

libc fell from 6.5% of the profile to 2%. Three alternating runs at 20 Mbit/s could not separate the gain from
noise (5.4-6.8 Gbit/s per core before, 6.0-6.9 after); one run on a busy machine had suggested 1.35x.
Our code is still 22% and flat: about 5 points for each packet's path, 7 for feedback and 6 for choosing units,
probably mostly cache misses. Huge pages for the heap took 2 points off it. The other gap to the roofline is the
base layer's own send, a third pass through the kernel. Merging it with the detail would put the last of 167
viewers about 12 ms behind, against a target of 5.

## Slow streams

At 2 Mbit/s the cost is sends and wakeups, not bytes. These were measured together: one block for each frame,
feedback for every third frame, no pass over all viewers for each layer, and polling of a busy listener. They took
a viewer's frame from 42-52 to 24-30 µs of relay CPU. The base layer's median delay rose from 1.4 to 4.5 ms.

Merged blocks broke P3 twice under `egress_limit`, where the relay's queue drops the end of each pass:

| Merge a small frame | Runs of `starved_relays.toml` over 2 s |
|---|---|
| Always | 5 of 6 |
| Unless this stream lost packets recently | 3 of 20: a viewer who changes relay has no history |
| After 2 s without a queue, late feedback or congested egress (chosen) | 0 of 25 |

Streams that are already merged when the egress is cut still freeze, and recover within 1.3 s (12 seeds).
Random seed 30561 found a third case: an empty scene had one packet for each frame, so one burst of losses froze
the viewer for 208 ms. Frames under three packets are no longer merged.

## Residence time

The first shard served each viewer's base and detail in turn, so the last viewer's base waited for
everyone's detail, and the whole pass used one stale clock reading. A shard now sends every base
layer first, then detail for 16 sessions per call. On Zen 3, p99 with 100 viewers and GRO fell from
17.0-18.9 ms to 3.8-5.5 ms; that comparison includes the faster cipher. On Zen 5 the cipher alone
brought p99 under 3 ms at this load, and the new order added nothing measurable.

## Threads

| Option | Verdict |
|---|---|
| One socket, and a thread that dispatches packets | Not built: every feedback packet would cross threads |
| `SO_REUSEPORT` with the kernel's address hash | Not built: a session would change thread with its address |
| `SO_REUSEPORT` with a six-instruction BPF filter on the session id | Built; it needs no privileges |

Node sessions set one bit of their id and stay on the main thread with the backbone logic. Layers
reach the shards as shared pointers, in one posted batch per event-loop iteration.

## Wrong guesses

- That the gather copy mattered. Avoiding it gains 5 ns of about 1,200 per packet.
- That a flat profile with `malloc` in it meant allocator or TLB cost. Neither remedy helped.
- That the cipher's gain would carry over between processors. The relay gained about 1.9x on Zen 5
  and 1.25x on Zen 3, which lacks AVX-512. The target against nats-server is missed on Zen 3.
- That six threads carry 20 Gbit/s without GRO. At 3.4 Gbit/s per core that leaves no slack, and the
  overload governor settled at 11.9.
