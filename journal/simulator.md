# A deterministic parallel simulator

**Problem.** The full concert is 20,000 viewers for 60 s, and should take under 10 minutes on 8 cores with one result
for a seed. With the first codec that was an estimated 2.4 billion packets: a budget of 2 µs each, for the sender, link,
receiver and checker together.

**Design.** Each machine is a host with its own event queue. Events are ordered by time, source and sequence number, so
the assignment of hosts to threads cannot matter. Threads advance in windows of 0.5 ms, the least delay between hosts.
Optimistic execution was ruled out because the production classes cannot roll back, and a fluid model of the links
because it would not run their loss repair. Payloads are zeros, and runs of zeros are not stored.

## Speed

Single runs on a 32-core AMD EPYC VM with other jobs on the other cores. "Small" is 600 viewers for 12 s on one thread
(8.5 million packets); "large" is 20,000 viewers for 8 s on 8 cores (147 million).

| Change | Workload | Before | After | Kept |
|---|---|---|---|---|
| A burst to one viewer is one event and one allocation | Small | 24.4 s | 15.1 s | Yes |
| A waiting thread runs viewers that are not yet due; the reports were byte-identical | Large | 95.5 s | 81.6 s | Yes |
| Huge pages and larger heap increments through `GLIBC_TUNABLES` | Large | 81.6 s | 65.4 s | No: it needs the environment |
| oneTBB's allocator, without and with huge pages | Large | 81.6 s | 67.9, 64.6 s | No: it would change every node, which share the binary |
| Viewers run a whole round trip at a time; packets reuse memory | Small, on a busy machine | 22.0 s | 19.9 s | Yes; within that machine's noise, and not measured apart |

The first full run, with only the first change, was stopped unfinished after 15 minutes. It kept five to six of
eight cores busy: a popular relay makes one thread's window long. The first that finished took 580 s. Most of
that difference is not the simulator's: smaller frames cut the packets to 1.02 billion. A packet still costs 4.2 µs of CPU at
full scale, waiting included, against 1.8 µs in the small run, and the profile is flat. Heavier content would miss
the 10 minutes.

A long run with few viewers is limited by its 2,000 barriers a simulated second: with 200 viewers, cutting the bitrate by
more than half shortened a cycle only from 11.4 to 7.5 s, and half of the CPU time was spent yielding.

### The allocator

`malloc` and `free` were a quarter of the profile of generated scenarios. No other function exceeded 5%, and preparing the
content takes about 2 s, once for each process. The simulation commands now restart themselves with `GLIBC_TUNABLES` set,
which leaves the nodes' allocator alone. Single runs on busy machines:

| Change | Workload | Before | After | Kept |
|---|---|---|---|---|
| Larger thread caches, heap increments and huge pages | 8 generated scenarios, CPU time | 13.9; 12.5 s | 10.8; 10.4 s | Yes |
| The same | 200 viewers for 3 minutes, 6 threads | 27.8 s | 23.9 s | Yes |
| oneTBB's allocator; Debian's mimalloc | 8 generated scenarios | 13.9 s | 10.4; 13.4 s | No: little or no gain over the first row, and `mallinfo2` would not see them |

Threads used to start anew for each simulated second. With large caches, flushing and refilling them took half of the
profile late in a long run, so the threads now persist. The full concert then took 322 s instead of 580, for 4% fewer packets. That
includes speed work on the relay and the client, and the shares were not measured apart. The 3-hour soak with 200 viewers takes
21 minutes on 7 threads, half of whose CPU time is still spent waiting at barriers.

## CPU limits

The first model gave each packet a constant cost. The real limiter is a token bucket: a process runs at full speed, overdraws by up
to 1 ms of CPU, and is then stopped, for 250 ms if its allowance is small. The model now does the same. That exposed a bug: a
datagram sent after such a stop joined the burst before it, and held up other relays' packets on the viewer's link.

## The slowest join of the full concert

One join was answered only after 4.2 s. That is exactly the time in which the mobile cohort's 4 MiB buffer drains at 8 Mbit/s, but
it is a coincidence. A listing of the slow joins, with 1,500 viewers, showed that every one over 1 s began during the 4 s pause of the
ten busiest relays and ended 0.2 s after it. Each of those viewers had drawn its three contact addresses from the most popular relays,
so nobody could answer it. Giving the emulated viewers more addresses would meet the target by changing the workload; it was not done.

## Wrong guesses

- The cost per packet was estimated at about 1 µs; it was 2.9. The event heap and `malloc` were over a third of the profile.
- Letting hosts run ahead first used the larger of two hosts' link delays as their distance. It must be the sum. The
  test that compares thread counts failed at once, while whole simulations still agreed.
- The encoder model ran fusion and encoding in series after the real pipeline had begun to overlap them.
- A viewer could join while suspended, which counted its sleep as refused time.
- The three-hour soak with 200 viewers was expected to take 15 minutes. It was stopped unfinished after 22, and one with 10
  viewers was run instead.
