# Distant viewers: a second bound from the servers' time service

**Problem.** [The capture bound](bugs/one-way-delay.md) charged the whole way back to the stage. Viewers of a relay 140 to 240 ms away were admitted,
received frames in time, and displayed nothing (DISTANCE-1). Nearer ones lost the time that repairs and detail need.
That entry's "no fix for distance" holds only for round trips: servers have a second time source.

**Design.** [The protocol page](../docs/protocol.md#time-service) has the steps and the argument for P2. Choices:

| Option | Result |
|---|---|
| Trust each server's stated error | Rejected: one wrong clock breaks P2 |
| Confirm a clock if a peer agrees within a tolerance, then use its own range | Rejected: a clock that is wrong by less than the tolerance passes, so the tolerance must be added to every bound |
| **The union of two claims that overlap, intersected over all pairs** | No tolerance. A node with a wrong clock gets its bound from two peers |
| The second-highest lower and second-lowest upper bound of all claims | Equal with one wrong clock, but two that are wrong by different amounts break it |
| A UTC capture time in each frame | Rejected: 14 more bytes in each base layer, and a second bound in every class that handles frames |
| **Narrow each hop's range** | Frames and `EncoderOffsetTable` are unchanged, and the rigs' hop gains too. A region's root without a time service costs its subtree the gain |

Three cases were found only while writing the argument down:

- Two relays on one machine would confirm one clock. Claims therefore carry a hash of the kernel's `boot_id`.
- The same step on every relay of a region makes all agree. The monotonic clock shows the step, so a node keeps its earlier reading.
- systemd-timesyncd clears `STA_UNSYNC` and sets `maxerror` to 0 whatever its server's distance. It is recognized by `STA_PLL` with an `esterror` of 0.

The kernel's path is tested only with constructed `timex` values: no machine with a running time service was available. Every run below uses the setting.

**Refusal.** A relay without viewers has no frames, and a viewer that it admitted first and refused later would be evicted. So the provable age travels in the
answers to subscription requests, which idle links send too, and the viewer states its round trip in its request. A slow handshake overstates that; the refusal
then gives a true sample, and the viewer asks again without reporting anything. Before a stage has frames, the encoder first stated 0, and on 2 of 6 fresh seeds
of `viewers_far_from_relays` a viewer that joined in the first second was admitted to a black screen. It now states 50 ms: a refused viewer retries, but an admission is final.

**Gain, simulated.** Before and after, on six fresh seeds each:

| Scenario | Failed runs | Bad seconds, % |
|---|---|---|
| `regression/distant_region`, 140 ms | 6; 0 | 47.4; 0.8 |
| `promises/distant_region`, 120 ms and a crash of its relays | 5; 0 | 33.2; 9.2 |
| `relays_far_from_stage`, 240 ms | 6; 0 | 100; 20.2 |
| `relays_near_distance_limit`, 120 ms | 2; 0 | 7.1; 0 |
| `sweep_5276` | 2; 0 | 17.0; 14.9 |
| `shallow_link_near_capacity`, which has no distant viewer | 1; 2 | 100; 100 |
| 60 generated scenarios | 1; 1, the same seed | 9.2; 9.0 |

On one further seed of all 103 gate files, 8 runs failed before and 1 after; the 96 files without distant viewers had 23.1% and 22.9% bad seconds.

**Regions 75 and 95 ms away** lost good seconds for the same reason. `benchmarks/cluster/world.toml` with 40 viewers, 80% of them in one such region, a relay crash
and an encoder's power loss, on one build without and with a time service. No run failed P3, so the reported failures of P3 were not reproduced.

| Good seconds, % | Without | With |
|---|---|---|
| 95 ms, simulated, three seeds | 90.2 | 100.0 |
| 75 ms, simulated, three seeds | 100 | 100 |
| 75 ms, real processes, one run each on 12 cores of a shared machine | 55.9 | 79.6 |

**140 ms away, real processes miss the aim of 90%.** `world.toml` without its events has 100% good seconds in the simulator (300 viewers). With 200 viewers and 14 relays
on 16 cores of a machine whose load was 60 to 90, every viewer was admitted, no frame was late, and:

| Run | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Good seconds 140 ms away, % | 71 | 89 | 46 | 44 |
| Good seconds of all viewers, % | 91.5 | 99.2 | 91.7 | 91.7 |
| Encoding the further layers, slowest 1%, ms | Not recorded | 43 | 82 | 84 |

Such a viewer must have a frame decoded at about 344 ms. In run 2, the sensors took 89 ms, the rigs' links and the encoder 35, the backbone 145, the relay and the access link 30, and
decoding 25. That leaves 20 ms, which every stall of the encoder exceeds.

At the file's own `cores_32` scale, with 2,000 viewers on 32 otherwise idle cores of a host with 5 to 7% steal, seeds 1 to 3 had **25, 47 and 32%** good seconds 140 ms away, and 58 to 61% in all.
Every viewer was admitted, and no frame was first displayed late, but seed 1 had a viewer at 14.5 fps. An earlier run of seed 1, with 21% steal, was invalid and had 27% in all.
In 15 to 17% of all viewer-seconds, a held frame aged past 400 ms, also beside the stage, where the peak age was about 375 ms. Our guess, not tested: the playout margin
grows up to the deadline, and the round trip's loose bound used to leave it slack. One margin from the measured lateness is the next step.

**What did not help.** In one run with 160 such viewers and a starved encoder, a quarter of the viewers had each variant of the playout buffer. Each includes the one above it:

| Variant | Good seconds | Too old on screen | Too little detail |
|---|---|---|---|
| Unchanged | 39% | 29% | 27% |
| No decode may end after the displayed frame becomes too old | 40% | 30% | 25% |
| An incomplete frame is decoded 5 to 17 ms earlier | 30% | 13% | 54% |
| The relay is told a deadline 12 ms earlier | 32% | 14% | 51% |

They only trade one kind of bad second for the other, and were dropped. The time has to come from encoding and decoding.

**Cost.** Each node keeps two more connections, with two small round trips a second on each. A pong is about 18 bytes longer. A viewer whose handshake is slow needs one more round trip to join.
