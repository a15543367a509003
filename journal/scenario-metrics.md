# One harness for two engines

**Problem.** Real processes and the simulator must measure the same thing, or their agreement means nothing.

**Decision.** Everything but the nodes' environment is shared: the plan, links, viewers, event scheduler, record and
metrics. An engine supplies a transport, a decoder and a `FaultInjector`.

- **Links hold no packets.** Cohort events are resolved when the plan is made, so capacity is a function of time and a
  packet's arrival is known when it is sent. A queue with timers, generic over the packet type, was the first plan and
  was not built. The same function later gives each viewer's fair share without recording it, and cross traffic is
  simulated lazily inside the link.
- **The record keeps every displayed frame,** as a difference of under 11 bytes. Metrics computed during the run would
  be smaller, but real quality is known only afterwards, and records from several machines must merge.
- **Percentiles use integer histograms,** so parallel evaluation gives one result. A bucket reports its largest sample,
  so a limit on a percentile is never met by rounding down.

## Where the definitions left a choice

| Question | Choice | Why |
|---|---|---|
| Which seconds does a long gap spoil? | Each in which the picture has stood for over 100 ms | Counting only the second in which it ends would miss its start |
| Nine ticks at 90 Hz with 80 ppm drift are 100.008 ms | Gaps are rounded to 0.1 ms | Otherwise the drift's sign decides whether two dropped frames are allowed |
| Age in a good second | On screen, at every tick | The stricter reading |
| Which node events excuse a low base rate? | All but those of archives, control nodes and other stages' rigs | The harness does not know the relay tree. This is the lenient reading; `recovery_max_ms` covers those 2 s |
| Order | The timestamp and the true capture must both advance | Timestamps alone missed a capture shown twice ([random-scenarios.md](random-scenarios.md)) |
| A join or switch that never shows a frame | Counts with the time waited, from 1 s on | Dropping it would improve the percentile |
| `recovery_max_ms` without a fault | 0, not skipped | Lets all files share one block of required criteria |
| "Randomly sampled" display ticks | All of them | No sampling noise |

## Mistakes

- `viewers_per_link` was accepted only inside `link`. The first file that used it put it in the cohort; both work now.
- A `backbone_loss` event that named a role acted as a full partition of that role. Found by reading the code.
- The value for "never" was larger than the largest time that the record's serializer accepts. Its round-trip test caught it.
- A later line-by-line comparison with the format found four lenient readings. A partition of all relays from etcd counted
  as "no relay is reachable", which made every recovery during it 0. Any rig event, or loss into any region, counted as
  "the next fault" and hid the freeze of a crash just before it. Control faults and loss into other regions excused a low
  base rate. Refused retries were not timed. The first three have tests in `evaluation_test.cpp`.

## Recovery across a viewer's pause

In generated scenario 6242, every relay restarts while a cohort is suspended. The viewers resume 1.81 s later, start
handshakes in the same millisecond and show a frame after 324 ms, four round trips. `recovery_max_ms` gave 2,132 ms, since it
counted the suspension, although the format excludes `viewer_pause` intervals from playback metrics. No client could always
pass that reading.

The recovery clock now stops during a pause, for the duration and for the 2 s in which a freeze must start, and a pause no
longer counts as the next fault. This is not stricter in every case: a freeze of 1.9 s after a pause of 1.8 s gave 3.7 s and
now gives 1.9 s. It does fail two cases that passed: a freeze of 1.5 s before a pause and 1.9 s after it, and a slow resume
from a long pause with a fault early in it. The change was checked against the format independently of its author.
[random-scenarios.md](random-scenarios.md) has results under both readings.
