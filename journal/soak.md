# Flat memory and frame age

**Problem.** A real 30-minute soak ended with one process at 1.60 times its first minute's memory, and with a frame age of
260 to 328 ms after 230 in the first minute. A simulated 3-hour soak doubled its heap.

## Real processes

A 6-minute rerun on cores of its own, sampling each process, showed etcd growing most. The median age by minute was 178, 181, 180,
192, 165 and 165 ms, so the step did not recur: the first run had shared its cores with other tests.

To compare settings quickly, one etcd member was given the writes of a 3-hour show at full speed. Its database file is
mapped, so it counts as resident too. About 19 MiB of program text comes on top.

| `GOGC` | Snapshot count; compaction | Manifest entry, bytes | Heap at 1, 30 and 180 minutes, MiB | Database at 180 |
|---|---|---|---|---|
| 100 | 5,000; 10 min | 600 | 13, 24, 29 | 21 |
| 20 | 5,000; 10 min | 600 | 8, 16, 19 | 22 |
| 20 | 500; 1 min | 600 | 8, 13, 17 | 21 |
| 20 | 500; 1 min | 50 until reported, then 600 | 8, 13, 16 | 14 |
| 20 | 500; 1 min | 50 | 8, 11, 15 | 3 |

The guess was that the Raft log and missing compaction were the cause. They explain about 3 MiB; most of the growth was
the manifest itself, whose entries listed each frame's hash. Entries now hold only the segment's hash, and the frame
lists are read from the archive nodes' commit records. etcd runs with `GOGC=25`, a snapshot every 1,000 entries and
compaction each minute. Its key index and database still grow, by about 2.5 MiB for each recorded hour of a stage. Merging a finished
bucket into one entry would remove that too, at the price of a second kind of entry in the commit protocol; it was not built.
The 30-minute soak then gave a ratio of 1.24.

## Simulation

A sampling heap profiler, comparing the first and last cycle by call stack, found no leak in the product. The measurement
was wrong:

- It subtracted the simulated files and records, but not their tree nodes and block headers.
- It counted blocks in the allocator's per-thread caches. With larger caches ([simulator.md](simulator.md)), a half-hour
  run showed a ratio of 3.35, because stopped processes were freed on the main thread. With that fixed it showed 1.12.

What does grow is bounded. Each archive node remembers its last 1,024 reports (0.9 MiB), and a viewer's `BlockAssembler`
keeps its largest set of slots for each connection that has carried media (about 20 KiB for a viewer). With 10
viewers the reports alone are a third of the first minute's heap.

Over three hours with 200 viewers the heap went from 34.4 to 42.9 MiB, a ratio of 1.25 against our goal of 1.2; three minutes
already give 1.09. The reports are 2.7 MiB of it, and about 3 MiB were not attributed. The measurement subtracts a calculated 160 bytes
for each segment in the harness's auditor; without that the ratio is 1.29. Fewer remembered reports would meet the goal, but a
follower would then miss reports after a shorter disconnection, so the number stayed.

The median age is flat, but the worst of 100 viewers drifts by 37 to 41 ms, whether the run lasts three minutes or three hours.
Each viewer's playout delay wanders by about 25 ms either way, and the metric takes the largest difference.

## Gaps in the concert's archive

`archived_frame_fraction` was sometimes 0.998, and the archive's disk loss was suspected. In two runs, the commit records
lacked the show's first frame and one to four frames at the cut to three performers, and nothing near any fault. After the encoder's
speed work ([capture-pipeline.md](capture-pipeline.md)), a run archived every frame.

## Two hours with faults, joins and rewinding

**Question.** No real show has run longer than 30 minutes, and none since rewind, cues, seats and viewing records were added. Do the memory and the descriptors
of every node and of a long-lived viewer stay level for two hours, and does the frame age? Does anything break that only a long show has: the second bucket of the manifest,
full caches, expired credentials, counters that wrap?

**Result, after 96 of the 120 minutes,** at a6c2e31f; [the table](../docs/performance/soak.md) has the figures. No node exited by itself, and the logs have no error of a node. The first 48 minutes had their cores
almost to themselves: the live viewer's median age stayed at 98 to 99 ms, it had 27 frames in every second, and descriptors and the memory of encoders, control nodes and viewers were level. From minute 50
builds and tests shared those cores, and from minute 62 a whole CI run, with a load of up to 250 on 32 cores. The rest therefore shows overload, not age.

| What grew | Cause | Outcome |
|---|---|---|
| Relays, to 593 MiB | The rewind cache. At minute 48, it was 284 MiB of 306 MiB of heap; it stopped at its 512 | As stated |
| Archive nodes, to 634 MiB, by about 7 MiB a minute after their cache of 256 MiB was full | Packing threads come and go, and each takes one of glibc's arenas. As cached parts are replaced, every arena keeps its largest share; eight had 41 to 107 MiB each. One call of `malloc_trim()` through a debugger, in `archive-3` at minute 88, took its heap from 502 to 324 MiB | A node that has read for relays now calls it once a minute, on a thread of normal priority |
| Rigs, by 4 MiB an hour | The load test's log of captures, in shared memory | Not the product |
| Descriptors of relays and archive nodes, from under 100 to 460 | A slow archive makes each relay open up to its limit of connections. They fell back to 25 to 70 between overloads | Bounded |
| Viewers by 6 MiB, control nodes by 8, one encoder by 12 and etcd by 10, only during the overload | Probably the peaks of queues, which the allocator keeps | Not traced. The viewers were still gaining 2 MiB in 16 minutes |

The harness scored the run as valid, since its own threads have real-time priority, and as **failed:** a recovery of 62 s, and 0 fps. The resident live viewers had 4 seconds without
any frame, in minute 100; the long freezes were those of time-shifted viewers, during the overload. **Even the quiet 50 minutes had 2 to 5% of their seconds below base quality,** mostly with 10 to 12 layers, and most often just after the encoder's and the relay's
pauses. I suspect frames that lack one of only four rigs, and did not trace it.

In the last 24 minutes, relays, encoders and viewers stayed level, and archive nodes grew to 685 MiB. A quiet run of the whole two hours, with the fix, is still needed.
