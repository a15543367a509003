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
and one pool could have both gains; it was not tried.

## Open
- A machine's first run has been much worse in all three series, the baseline's too: 45, 50 and 10% good seconds. In the last, the virtual CPUs waited for the host for 12% of
  the time, and single steps took 300 ms. The first use of the guest's memory is a suspect.
- The controller counts the pipeline's latency as a delay, with a limit of 50 ms at full effort. The three steps of 16 dancers take 42 to 60 ms without any queue.
