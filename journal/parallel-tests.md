# Running the tests in parallel

## Problem

`make test` took 69 minutes from a clean checkout. Its six targets ran in sequence, and pytest (17:49 for 161 tests)
and Playwright (5:24 for 76) ran one test at a time, so more cores did not help them. The aim was 25 minutes on 32 cores,
and if possible 15, with the same tests and limits.

Every figure below is from a 32-core virtual machine that other builds kept at a load of 50 to 110.

## Where the time goes

The first complete run, on 16 cores, took 35:22. Only the release build was in ccache; it costs 80 core-minutes more without.

| Part | Jobs | Start | End | CPU minutes | Longest job |
|---|---|---|---|---|---|
| ASan build | 1 | 0:00 | 17:06 | 77 | 17:06 |
| TSan build | 1 | 0:00 | 14:19 | 38 | 14:19 |
| Windows, arm64, WebAssembly | 3 | 0:00 | 10:53 | 16 | 10:53 |
| Linters | 902 | 0:52 | 19:10 | 95 | 0:23 |
| Unit tests and simulations, release | 627 | 13:30 | 35:05 | 57 | 4:01 |
| Unit tests, ASan and TSan | 473 | 19:03 | 35:21 | 49 | 3:06 |
| Playwright | 13 | 21:41 | 27:05 | 14 | 1:08 |
| pytest, with the ASan cluster and the emulators | 112 | 21:41 | 35:15 | 38 | 2:13 |

The limit for a cold run is 470 CPU minutes on 32 cores: 14.7 minutes. In the computing phase the cores were busy until the
ASan tests, which wait for their build, and the longest simulations, which started late without recorded durations: a tail of 2.5 minutes.
Clusters use 1.9 of their 4 or 8 cores, and otherwise wait for real time; that idle share is the price of their timing limits.

With recorded durations, the list of untimed tests and huge pages (below), and 5% more tests, the second run took 31:55: 22:28 of
computing and 9:27 in real time, which had been 13:40. Huge pages gained less there than on the samples: a clang-tidy run fell from
6.34 to 6.26 s. Scaled to 32 cores and an empty ccache, that is an estimated 19 minutes, before package installation.

Measured afterwards, in a fresh clone with an empty ccache, on all 32 cores with about 2% steal and the Debian packages installed: **20:41**, for 541 CPU minutes and 5,665 tests.
Computing took 15:25 with the cores busy, so reaching 15 minutes in all takes less work: the builds have 259 CPU minutes, and clang-tidy 100.

## Options

**One pool for the builds.** Ninja 1.11 has no jobserver, and two Ninja processes cannot share a build directory. Running the
builds in sequence leaves cores idle during each one's links; running each with `-j` of all cores takes five times the memory.
So each build gets a share of the cores by its CPU time, and one-core jobs (902 clang-tidy runs, the simulations) fill the cores
that builds release. The cost: with a warm ccache for only some presets, the cold build keeps its small share. On 16 cores
ASan then took 17 minutes, of the 19 that the other jobs needed anyway.

**pytest-xdist and Playwright's workers** would each need a pinning and a namespace for their workers, and could not share cores
with each other or with CTest. All three write JUnit, so one scheduler starts them on parts of their own test lists. A job
fails unless its report has exactly the listed number of tests.

**Isolation.** A real-time job has exclusive cores, and network and PID namespaces. The PID namespace ends a leaked node before
the next job gets its cores. A user namespace makes this work without root, where the tests keep their user id, have no
capabilities, and skip the same cases as before. Two findings:

- Firefox's WebRTC received nothing in a namespace with an address but no default route.
- With 4 cores, the promise check saw gaps of 102 to 113 ms in a drain, and failed. It and the load tests get 8.

**Which unit tests are real-time.** At first all but the simulator's were, with two cores each. A wrong guess: they take 6
minutes in the release build, but 40 more under the sanitizers, where `client.Phases/FailoverTest` alone ran for 3:06, on
one of its two cores. A list now names the modules and suites that never read the clock; an unlisted test is real-time, which is the
safe mistake. Jobs have at most 16 tests.

**Compiler time,** as CPU seconds of random samples of files:

| Change | Sample | Before | After | Used |
|---|---|---|---|---|
| Precompiled standard, fmt and GoogleTest headers | 20 files, release | 75.1 | 49.1 | No |
| | 12 files, ASan | 59.2 | 44.1 | No |
| | 20 files, clang-tidy | 120.9 | 142.0 | No |
| `glibc.malloc.hugetlb=1` | 12 files, ASan through ccache | 64.7 | 58.5 | Yes |
| | 12 files, clang-tidy | 62.1 | 58.7 | Yes |
| ccache's depend mode | 12 files, ASan | 64.7 | 61.0 | No: an edited comment in a header would rebuild its users |

A precompiled header slows clang-tidy, whose matchers visit every declaration, so that all are deserialized. In the three
builds it would save about 1.3 s on each of 2,500 files, less 3.5 to 5 s for each target's header: about 1.5 minutes on 32
cores. It needs ccache's `sloppiness` settings, and clang-tidy would need a second compilation database without it. It is the
next step if the builds grow. clang-tidy has no dominant check: the largest, `bugprone-use-after-move`, has 15 to 19% of the
matchers' time.

## The gate

`make gate` runs 6,253 simulations. A sample of 123 took 9.3 CPU seconds each, which makes 16 CPU-hours, or 30 minutes on 32 cores.
Of that, glibc's allocator has 23%, `memmove` 12% and `compute_parity` 4%; no other function has 2%.

| Allocator | CPU seconds, 1 thread | CPU seconds, 8 threads (other runs) |
|---|---|---|
| glibc, with the simulator's tunables | 113.5 | 335.9 |
| TCMalloc | 88.6 | 292.8 |
| mimalloc | 97.7 | |
| jemalloc | 97.1 | |

The summaries are identical byte for byte. `make gate` preloads TCMalloc, for an estimated 25 minutes. The program does not link
it, because `voxcast simulate` measures memory growth with glibc's `mallinfo2`. Reaching 15 minutes needs fewer allocations and copies of
packets in the simulator, or fewer seeds of the longest scenarios.
