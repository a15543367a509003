# An encoder that sheds layers with idle cores

## Problem
With [a rung for each slice](slice-selection.md), `band.toml` had 99% good seconds in the simulator and 50 and 72% on real processes. Of 1,200 frames, 210 and 129 had only
the base layer, and 272 and 76 more at most five layers. The two encoders used 6.5 and 9 of 32 cores. Images took 93 and 160 ms from the rigs at p99.

## Reading the rigs
One thread read 24 TLS connections with 1.8 Gbit/s, and published. It used 59% of a core while the encoder was shedding. A third was the kernel, 23% decryption, and
the rest copies and `malloc`, so no one fix would halve it. I first read 100% from `top`, which showed the whole process in the first thread's row.

`WebSocketThreads` now reads six rigs on each thread, and the event loop uses 22 to 38%. The p99 fell to 12-44 ms. A stage of up to 12 rigs has no such threads, because
each costs a [starved encoder](encoder-overload.md) 7% of its budget. Whether a smaller stage would gain was not measured.

## The heap
All threads shared one `malloc` arena, so that they could use the memory touched at start-up. `_int_malloc` was 7% of the encoder's profile, beside waits for its lock.

Seed 2 on 32 quiet cores, one run each, in this order. Times are medians for 16 dancers, in ms.

| | Good seconds, % | Fusion; base; fine | Longest frame at the first cut | Effort level |
|---|---|---|---|---|
| One arena, 112 MiB touched | 83.2 | 20; 11; 24 | 215 | Mostly 1: no delta forms |
| **An arena for each thread (chosen above 12 rigs)** | 95.8 | 15; 8; 19 | 99 | 0 |
| One arena, 1.1 GiB touched | 93.5 | 17; 10; 20 | 59 | Mostly 1 |
| One arena, 1.1 GiB of untouched huge pages | 92.9 | 17; 11; 21 | 90 | Mostly 1 |

glibc fixes the count of arenas when the second thread allocates, so the choice is made from the membership at start-up. An allocator with thread caches
and one pool could have both gains. Two runs with TCMalloc preloaded into every process did not decide that ([all runs](slice-selection.md#alternating-runs-of-release-020-and-aa46e196)):

| `aa46e196`, band | Good seconds, % | Fusion; base; fine | Archived frames with every layer, % |
|---|---|---|---|
| Seed 1, glibc | 51.1 | 18; 13; 13 | 57 |
| Seed 1, TCMalloc; it failed P3 with a recovery of 2087 ms | 70.8 | 16; 11; 14 | 76 |
| Seed 2, TCMalloc; the figures of its glibc run were lost | 92.7 | | |
| Seed 3, glibc | 95.2 | | |

The two runs of seed 1 waited 249 s for the host, in unknown shares, so their difference cannot be credited to the allocator. Encoders [later moved to TCMalloc](encoder-allocator.md).

## Open
- A machine's first run has been much worse in all three series, the baseline's too: 45, 50 and 10% good seconds. In the last, the virtual CPUs waited for the host for 12% of
  the time, and single steps took 300 ms. The first use of the guest's memory was a suspect, but writing 48 GiB before a fourth series did not help: its first runs had 41.5% (baseline), 51.1% and 70.8%.
  Good seconds followed the wait for the host instead. The baseline had 41.5% with 186 s of it, and 65.6 and 64.1% with 3 and 2 s. Why the wait comes first is unknown.
  Seed 1 was first in every series, so the seed is not excluded either: start the next series with another.
- The controller counts the pipeline's latency as a delay, with a limit of 50 ms at full effort. The three steps of 16 dancers take 42 to 60 ms without any queue.
