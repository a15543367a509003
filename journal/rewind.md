# Viewers pull recorded seconds

A viewer that pauses or seeks needs archived frames at a detail that fits its link, decoder and view, without a new encode.
[docs/rewind.md](../docs/rewind.md) describes the result.

## Options

| Option | For | Against |
|---|---|---|
| A rebroadcast for each start time | Exists | 1.8 cores for each start time |
| A `FrameStore` with shifted times for each viewer, and the live sender | Little new code | The live sender recovers from a loss or adds a layer with a key form, and the archive has those only once a second. It drops at a deadline, so a deep buffer gains nothing. A static export would need a second player |
| The client pulls byte ranges (chosen) | One player for relays, web servers and .vxc files. Relays keep no state for a download. Every loss is repaired | A second rate controller. Detail changes only once a second |

The second option was rejected on these grounds, and not built.

## Decisions

- **Parts by layer, with sequences by slice.** A whole second would make a slow viewer download every layer, and a file for each slice would make thousands a second.
  With one part for each layer, a viewer without a head pose reads whole parts, and one with a pose reads ranges.
- **A lease instead of invalidation.** A deletion cannot reach a relay that is cut off. A relay therefore serves only for 2 s after it requested the timeline,
  and a part's cache key has the second's on-air ranges, so a hold that is learned late makes another key.
- **A refusal instead of a queue.** A relay that lacks a part answers `Fetching`, and the client asks again. Viewer threads never wait for the archive.
- **A seek goes to a whole second,** where the keys are, and shows the base layer before the detail arrives. The first frame then needs only the head.

## What failed

- With a round trip of 500 ms, the first client had no good seconds and 2.3 layers (simulated): each second took a refusal, the head, another refusal and the detail, in sequence.
  Read-ahead on the relay, pipelined requests and a lead that grows with the latency gave 91% and 11 layers.
- The core reported an overdue timeline read as `TimePoint::min()`. A browser's `setTimeout` truncated that delay to 32 bits, and the worker's timer never fired.
  The native tests and the simulator passed; the page's test found it.
- Archive nodes first repacked seconds on their event loop, which also receives the live stream. That work now has two threads of its own.

## Open

A head is fetched 8 to 32 s before its detail. With many positions, the archive node's cache has dropped the second by then, and reads all of it again: 50 viewers caused 2,597
reads in 20 s. Storing the heads, or an index into the segment file, would remove most of those bytes.

With 150 positions and a live recording on 16 cores of an overloaded machine, the median viewer showed 288 and 437 of 600 frames in two runs. The recording lacked 11 and 88 frames
of 20 s. Its rigs and encoder also lacked CPU, and there was no control run, so the cause is unknown.
