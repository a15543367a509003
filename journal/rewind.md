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

## Many positions in a long show

**Problem.** The first 1,000 viewers watched a show of 70 s, which fit the caches. A benchmark with real decoders on 4 to 14 busy cores stalled at 150 positions, and scored no good seconds.

**Measurement first.** `prior_show_s` lets `loadtest` write hours of a show before it starts, evict them from the page cache, and score their frames like any others. The 150 turned
out to be that benchmark's limit: the old code gave 300 positions 99.97% good seconds. It collapsed at 770, on 16 cores of a shared machine.

| Design, 16 shared cores, one run each | Positions | Seeking viewers: good seconds; frozen seconds; seek p99 | Live viewers meanwhile |
|---|---|---|---|
| One request for each part; two packing threads; TLS and hashing on the recording's loop | 300 | 99.97%; 0; 183 ms | 99.8% |
| The same | 770 | 17%; 3,043; 8,086 ms | 97% |
| Batches, heads first, a queue timeout; 16 packing and 4 TLS threads at nice 5 | 770 | 42%; 6; 891 ms | 18% |
| Also payloads that are not copied | 645 | 66%; 2; 916 ms | 41% |
| Also 4 packing threads, at nice 12 with `SCHED_BATCH` | 515 | 87%, and 100% from 10 s after the joins; 1; 886 ms | 99.2% |

The machine's other load differed between these runs, so they show the kind of failure and not each change's gain. The old design failed by stalling: a position took about twelve requests
a second, a relay ran 64 at a time, and each that waited for 500 ms was repeated on a second and a third node. The new one loses detail instead. It can also use enough CPU to hurt an
encoder on the same machine, which the old one's two threads could not.

| Change | Purpose |
|---|---|
| Read-ahead waits 300 ms for the second's other parts; a viewer's request ends the wait | Two requests a second for each position |
| Connections with the ALPN name `voxcast-bulk` move to threads of their own | With the hashing moved too, the recording's loop took 16 to 18% of a core at 645 to 770 positions, against 38% while serving less than half of the bytes |
| XXH3 for a part's version, in place of `boost::hash_value` | That was a fifth of the relay's fetching thread |
| A viewer thread gives up on the cache's lock after about 50 µs | A preempted fetching thread cannot delay live frames |
| A part needs only a view of the timeline from the last 2 s | No part waits for etcd; the relay's lease still guards deletions. Not measured by itself |
| Buffered detail is chosen again when an estimate rises by half | A .vxc file played its second and third second with 6 of 12 layers, because the decoder's first sample is of a cold base layer. Now 12 |

**Wrong guesses.**

- `malloc` was over a quarter of the archive's profile, so 28cb5359 parsed segments without copying the payloads. A second has about 1,000 slices, not the assumed 11,000: parsing and packing went
  from 455 to 415 µs for 0.9 MB, and from 783 to 730 µs for 2.5 MB. b4bd7ddb removed it.
- On a machine without any idle CPU, time-shifted viewers froze in over half of their seconds, and the background priority was suspected. The old code, nice 5 and nice 12 did equally badly side by side.

**Not built.** Stored heads would halve the reads, but add a kind of file to deletion, repair and backups. A cache that holds each second from its head to its detail needs 5 s of every position, 6 GB at 1,250.

**Where the time goes,** on a quiet machine with 32 virtual cores. Cores are means over the 60 s, of which the time-shifted viewers watch 30 to 40.

| Time-shifted viewers | Archive | Relays | Encoders | Control | Load generator | Idle | Disk, MB/s | Good seconds of seeking viewers |
|---|---|---|---|---|---|---|---|---|
| 1,000, solo, two seeds | 2.5, 2.4 | 2.3, 2.2 | 2.7, 2.8 | 1.1 | 4.5, 4.6 | 61% | 435, 463 | 100%, 99.99% |
| 1,000, duo | 5.3 | 3.6 | 3.8 | 1.3 | 6.4 | 34% | 1,008 | 66% |
| 2,500, solo | 4.6 | 4.9 | 2.1 | 1.2 | 8.0 | 28% | 622 | 18% |

A position costs the archive about 7 ms a second, joins included. Copying, hashing and packing twice and encrypting once would take about 1.7 ms with warm caches. The rest is spread over
cold caches, wake-ups between four kinds of threads, and TLS records of 16 KB with a system call each; no function has over 12%.

**What stands in the way of 2,500.** The live audience alone takes an estimated quarter of the machine, so a mean of 28% idle leaves almost none after the first 20 s. The encoders then omit layers, and live viewers
fall to 48%. Nothing makes time-shifted viewers yield to that: a relay's limit follows its own thread's load, and `MachineGovernor` watches only a relay's main thread, which is nearly idle when
it has viewer threads. The next step is to lower their rate while the machine lacks idle CPU, and then to repeat the run with the archive and the load generator on other machines.
