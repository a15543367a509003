# The encoder's allocator, and the return of a failed encoder

## Problem
`band.toml` at `cores_32` had 90.1 to 90.9% good seconds on real processes, against 99.8% in the simulator. A temporary trace logged each step of the
encoder with the process's page faults, each change of the effort level, and each frame at each viewer. Seed 1, which had 78.6% in that run:

| Seconds | Share of the bad seconds | Cause |
|---|---|---|
| 7 to 9 | About a sixth | The cut to six performers. 77,000 page faults made one base layer take 266 ms, against about 6 |
| 21 to 29 | At least two thirds | The cut to 16 dancers: 58,000 faults, and 206 ms. The roots failed over to the standby, whose first fused frames took 380 ms with 100,000 faults. For 7 s, both encoders were on trial in turn |

So one slow frame costs far more than itself. An encoder of a large stage had a glibc arena for each thread, since [one arena was slow](rig-reading.md#the-heap),
and such arenas cannot be touched ahead.

## Options
One quiet machine of 32 cores (AMD EPYC), in the order of the rows, one run each. Steps are medians for 16 dancers, in ms.

| Encoder's allocator | Seed | Host wait, s | Good seconds, % | Switches a minute, p95 | Faults at a cut | Fusion; base; fine |
|---|---|---|---|---|---|---|
| glibc, an arena for each thread | 1 | 4 | 78.6 | 68 | 58,000 to 77,000 | 10; 6; 14, while shedding |
| **TCMalloc, 1,536 MiB touched (chosen)** | 1 | 4 | 98.4 | 52 | Under 2,000 | 10; 6; 18 |
| glibc on huge pages (`glibc.malloc.hugetlb=1`)\* | 1 | 11 | 94.9 | 50 | Under 2,000 | 21; 10; 23 |
| TCMalloc, 1,536 MiB touched\* | 2 | 6 | 98.1 | 40 | Under 2,000 | 11; 6; 19 |

\* With a delay limit of 100 ms at full effort, instead of 50.

Huge pages also removed the spikes at the cuts. That run had slower steps, and more wait for the host, so it does not rank the two allocators.
TCMalloc won because it can be touched ahead, whatever the kernel's setting for huge pages and however slowly the host provides memory. It also replaces the choice between one arena and many,
which had a trap: a thread that resolved a host name created a second arena before the setting, and the reserve was unmapped.

The other commands keep glibc's allocator, so `voxcast encoder` executes itself again with the library preloaded, as `voxcast simulate` does for its settings. The reserve is
freed first and then populated with `MADV_POPULATE_WRITE`. Holding the blocks while touching them had made a restarted encoder grow its heap beside them, to 1,922 MiB.

The cost is resident memory: a standby holds the reserve too. The two-hour run in [soak](soak.md) started before this change, so TCMalloc's growth over hours is not measured.

## The return
With TCMalloc, a third to two thirds of the remaining bad seconds, and a fifth to half of the switches, lay in 34 to 39 s. The restarted encoder is the preferred one, so its subscribers took all layers from both for a trial.
Two encoders of 10 cores and the load generator saturate the machine. Real-time priority ended, each step took two to three times as long, and both shed layers.

| Option | Verdict |
|---|---|
| Never leave a healthy standby | Not built. Stages would pile up on the encoders that survived, and a third encoder would stay in use |
| Return after a minute | Not built. It only moves the damage |
| **The encoder says that it is busy (chosen)** | While its heap is cold, or its machine is under half idle. A subscriber whose active path lacks layers still tries it |

An encoder with a machine of its own gets its subscribers back as before, about a second later.
