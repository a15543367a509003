# Admission by measured CPU cost

## Problem

Two relays of one core delivered 6.6 Gbit/s to 1,400 viewers, and 0.7 when 2,800 came. Admission stopped only at the base layer, and shedding frees little: in a profile with
700 streams, `sendmmsg` took 46% of the time, half of that for delivery on loopback, and AES-GCM 5%. A stream costs about 0.8 ms a second at any detail.
In a join storm, the playing viewers kept 4% to 7% good seconds.

## Design

Each thread divides its mean utilization by its mean stream count, and refuses a new viewer who would take it beyond 65%. The estimate acts ahead of the measurement, since a
storm adds 900 streams in the second that a mean needs. Time in which layers are shed counts as at least 70%. A thread always takes 100 streams: with fewer, they are not its load.

Refused viewers retried every second, each time with a handshake and a ticket check, which made up to 1,900 refusals a second on each relay. A thread now spaces the retries 5 ms apart.

A new stream took two sends for each frame in its first 2 s: a storm raised a relay's short sends from 1,100 to 10,600 a second. A busy thread whose egress has no loss now
merges them from the start.

## Results

Three alternating runs on a 32-core VM, with all of this and [handshake-priority](handshake-priority.md). The host withheld up to a sixth of the busy time, most in the second run after the change.

| | Before | After |
|---|---|---|
| Join storm: good seconds of the playing viewers from its start, % | 4, 7, 4 | 100, 77, 87 |
| Its admitted viewers | 1,548, 1,800, 1,155 | 1,600, 1,224, 1,578 |
| 1,400 viewers: good seconds, % | 100, 84, 79 | 100, invalid, 100 |
| Their Gbit/s | 6.1, 3.7, 2.4 | 6.2, invalid, 6.3 |
| 2,800 viewers: Gbit/s | Not repeated | 6.8, 1.3, 5.5 |
| 5,600 viewers: Gbit/s | Not repeated | 7.0, 0.8, 4.9 |

The handshake changes alone, in one run on a shared machine, admitted 1,451 viewers in the storm and left all of them near the base layer. With admission and the spaced retries, another such run
admitted 1,023, of whose seconds all but one were good. The merging was not measured by itself.

## Not kept

| Attempt | Result |
|---|---|
| Restore layers up to 82% utilization from 300 streams on (commit `115f2d23`) | Real, on a crowded machine: 60, 88 and 34% good seconds, against 95, 77 and 85% without; stalls dominated both. Simulated with 5% stalls: 11.6 layers instead of 11.1 on one seed, and no change on two |
| A target of 70% | Simulated, it admits 1,441 in the storm instead of 1,320, and all of 1,400 viewers instead of 96.6%, at the same good seconds. Real threads are about 10% cheaper than that model, admit all 1,400 at 65%, and already lose good seconds to stalls there. It was not run on a quiet machine |

## What remains

- A stream's cost is unchanged. It takes 1.4 sends for each frame: the rest are pongs and single packets.
- A stalled host still makes a full relay shed nearly all detail, although that saves little.
- Streams without media look free, so only `max_viewer_count` and the egress bound an audience that joins before the show.
- For 2 to 4 s after it has shed layers, a thread with over 100 streams refuses new viewers.
