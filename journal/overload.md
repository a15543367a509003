# Admission and overload

P5: admitted viewers keep the base layer. Figures are simulated unless marked as real, at scale `cores_8`.
[load-balancing.md](load-balancing.md) and [cpu-starvation.md](cpu-starvation.md) continue with the cases that fail here.

## A local reserve is not enough

Each relay keeps half of its capacity for failovers. Three ways remained to evict an admitted viewer.

| Sequence | Change |
|---|---|
| Half of the relays fail and restart. Their viewers stay in the others' reserves, waiting viewers fill the restarted relays, and the next failure finds no room | Spare capacity and reserve in use are summed up the relay tree and sent back down; each relay withholds its share |
| Viewers leave a slow relay, which refills before the sums show where they went. `overload.toml`, seed 2: 60 admitted against a capacity of 44, 4 evicted, recovery in 7.3 s | Freed capacity is withheld for 3 s. None evicted, recovery in 1.1 s. It must be withheld at once: with a 50 ms update, 200 relays admitted 841 against a capacity of 800; now 800 |
| With exactly half of the relays left, the last viewers must find the last free slots | Viewers that fail over may exceed the limit by 25%; senders skip base frames evenly if the caps are really reached |

The first and third were found by reasoning. Spreading only the largest excess of any relay would have been simpler than
sums, but one crowded relay would then close a nearly empty cluster. A larger reserve would have refused viewers in every show.

## Limits that the relay is not told

`starved_relays.toml` cuts every relay to 10% of its egress, and later to 40% of its CPU. The table gives the lowest
base-layer frame rate of any viewer, of which 15 is required. Each row adds to the one above.

| Design | Seeds | Lowest frame rate | Seeds under 15 |
|---|---|---|---|
| Each viewer's congestion control, and a shared rate limit that falls when timers run late | 3 | 0 | 3 |
| Subscribe to fewer layers while the round trips to all parents rise | 3 | 15.5 | 0 |
| Return more slowly near the layer count that failed | 6 | 13 | 3 |
| In place of that: sample every 50 ms, and return only while the delay stays under 5 ms | 9 | 13.5 | 3 |
| Shed more layers the faster the queue grows | 9 | 13.5 | 2 |
| Lower the shared rate limit when two thirds of the viewers lose over 10% | 9 | 21.5 | 0 |

Wrong guesses:

- Late timers seemed the natural sign of CPU overload. An event loop runs its timers between batches of input, so they stay
  punctual while the socket buffer fills. A rate limit toward viewers also leaves the cost of receiving every layer in both forms.
- The first seed suggested that per-viewer congestion control copes with a hidden egress limit. It does, down to roughly
  2 Mbit/s for each viewer. Two rounds of CPU tuning left two seeds at exactly 13.5 before that was noticed: their minimum lay
  in the egress phase.

Later, with smaller frames, the file's own seed failed again (12.5 frames a second, recovery in 2.4 s): relays were overloaded
even at the base layer, while stalled viewers probed and moved between them. A saturated relay now skips one base layer in
three and answers fewer pings; the two were measured only together. That seed gives 25.5 and 1.3 s, and six seeds give 14.5 to 25.5.

One of those six was under 15, and the first freeze lasted 700-920 ms against our own target of 400 ms: the measurement
waited in the queue that it measured.

## Loop utilization as the signal

| Signal | Assessment |
|---|---|
| Kernel receive timestamps | Not built. They use the wall clock, which may step, and the newest packet of a batch is fresh even in a starved process |
| The event loop's idle time, counted only up to the deadline that it slept for | Chosen. A stopped or descheduled process counts as busy, and it costs one clock read for each sleep |

Each row adds to the one above. A cell is the lowest frame rate and the longest broadband freeze in ms, with all four relays
limited to that multiple of their CPU for 8 s. Rows have one to four seeds.

| Design | 0.4 | 0.3 | 0.2 |
|---|---|---|---|
| Round trips to the parents | 19.0, 877 | | 0, 4,389 |
| Utilization, with growing steps down and fast steps up | 25.5, 122 | | 0, 1,955 |
| The same, under the token-bucket model | 20.0, 144 | | 0, 4,666 |
| A slow estimate of capacity, and extra shedding only until the backlog has drained | 25.5, 233 | 19.0, 733 | 0, 4,444 |
| Extra shedding by the overload's duration; clients that know of the overload probe less | 26.5, 133 | 27.5, 466 | 24.5, 1,977 |
| Shed after one long sample, and push the overload notice to every session | 26.0, 122 | 25.5, 577 | 23.0, 1,089 |
| Suspend the second path at the base layer | | 26.0, 511 | 24.5, 1,066 |
| Drop viewers' handshakes; keep upstream sessions; other changes to clients and feedback | | 27.5, 544 | 26.0, 988 |

The simulator's `cpu_limit` changed in the same commit as the signal, from a fixed time for each packet to a token bucket with
33 ms of credit, like the load test's. The first two rows are seed 4 under the old model, so the gain does not come from that
change. The third shows that the new model was the harder one here, because it stops a relay for tens of milliseconds at a time.

What went wrong:

- Returning a layer every 60 ms overloaded the relay again twice a second. Under a quota, utilization jumps from 10% to 100%, so
  it gives no warning.
- Dropping handshakes only after 150 ms without any idle time did little on real processes: a stopped relay is idle for moments,
  and OpenSSL with its allocations still took about 30% of its CPU. The rule now uses utilization over 150 ms.
- Busy time was read from the clock, and the sample's time earlier. A stop between the two gave samples of 130% and then 1%, and the
  second restored detail in the middle of the overload. Only a trace of real processes showed it.

**The limit.** The base layer alone is 17% to 20% of a relay's packets, so no shedding keeps P5 when every relay has 0.15 of its CPU or
less. With one relay or half of them limited, viewers move, and every multiplier from 0.1 to 0.7 held on eight seeds, as did every
`egress_limit` from 0.1 to 0.7 of 500 Mbit/s.

Real processes reach the limit sooner, since a send costs nearly the same for a small frame as for a large one. With all relays
limited, on 8 cores:

| Multiplier | Lowest frame rate | Recovery, ms | Longest broadband freeze, ms |
|---|---|---|---|
| 0.4 (`starved_relays.toml --seed 4`) | 26 | 0 | 133 |
| 0.3 (two seeds) | 15.0 to 16.5 | 1,450 to 1,849 | 522 to 1,144 |
| 0.2 (two seeds; fails P3 and P5) | 4.5 to 10 | 2,732 to 2,935 | 1,588 to 1,688 |

The limit is a multiple of recent use, so making full detail cheaper makes this test harder: 0.3 gave 17 to 20.5 on earlier commits.

## Attempts to lower the CPU floor

None was kept. Four real relays at 0.2, in a run that fell to 0 frames a second, used 55 ms of CPU a second together: 28% in `sendmmsg`,
15% in `recvmmsg`, 14% in OpenSSL, 9% in the limiter's stop signals and 19% in Voxcast's own code. They had 148 context switches a second,
so there were no wake-ups to save.

| Attempt | Result |
|---|---|
| A: while frames are skipped, audio waits for the next frame. B: subscribe to only 20 frames a second | Measured only together. Upstream packets fall from 160 to between 50 and 100 a second |
| C: a saturated relay does not probe its parent, and waits 700 ms for a frame | One real run at 0.2 each: 17.5 frames a second with A to E, 6.5 without C |
| D: drop handshakes until utilization is under 50% | 17.0 without it |
| E: keep skipping frames for 500 ms after the backlog | 17.0 without it. At 0.4 it costs frames: 18 against 24 |
| Answer one ping in 200 ms | Pongs in the first second fall by 60%. At 0.2: 19.5 and 23.5, against 20.5 and 22.5 |
| Unsubscribe from stages that have only standby sessions | No effect during the limit of random seed 11148: that relay reads stale packets for 3 s, at 210 a second |
| Discard stale input unread | Not built. The simulator charges for each packet however it is handled |

A, B and C together are commit `940d998`. Each cell lists the lowest frame rate of each run, with all relays limited for 7 s.

| Runs | Without | With |
|---|---|---|
| Simulated, 0.2, six seeds | 23 to 27 | 23.5 to 27 |
| Simulated, 0.18 | 7 to 26 | 13.5 to 26 |
| Simulated, 0.17 | 4 to 21.5 | 5 to 22.5 |
| Simulated, 0.15 | 0 to 1 | 0 to 7.5 |
| Real, 0.2, a busy 8-core machine, seeds 4 to 7 and 9 | 0 (profiled, 8 s), 13, 17, 16, 17.5 | 15, 17 (prototype), 18, 16, 18 |
| Real, 0.2, six reserved cores, alternately, seeds 6 to 9 | 17, 14, 17, 15.5 | 15.5, 4, 17, 4.5 |
| The same at 0.3 | 19.5, 20.5, 18.5, 18.5 | 12, 23.5, 18, 18.5 |

The first real runs looked like a fix, and new seeds on reserved cores contradicted them. The cause of the worse runs was not found.

The arithmetic at 0.15: the busiest relay handles 24,300 packets a second, which leaves 3,650. Its 33 viewers need about 2,400 of media,
560 of feedback and 250 of control messages, and its parent 190: 3,400, so the backlog of the first second takes several to drain.
Seed 11148 passes today, but its limited relay still sends nothing: one base layer from upstream is 160 of its 210 packets a second.

## A sold-out relay

| Symptom | Cause | Change |
|---|---|---|
| 72 viewers admitted against a capacity of 48, and 0 frames a second at the next fault | A relay that was cut off had no sums, and resold its departed viewers' capacity after 3 s | It stays withheld while the sums are missing |
| 69 admitted after all relays crashed for 2 s | Waiting viewers arrived before the returning ones, which were in no sum | A restarted relay admits only resume tokens for 2 s |
| 6 frames a second, on a relay with 32 viewers and 30 Mbit/s | Senders assumed 0.12 Mbit/s of overhead and used 0.24. The queue dropped the end of every pass, so always the same viewers | All bytes sent count against the limit: 21 to 24.5 on three seeds |
| 34 Mbit/s offered to an egress of 12 | Repairs sustained the loss that they repaired | The same change; the order of the pass also changes while there is loss |

Still failing: a sold-out show whose base layer is at its cap, with every egress at 0.4 and then one of four relays lost. That leaves
0.75 Mbit/s for each viewer, and 15 frames a second need 0.68. The worst viewer gets 4 to 9.5, because failovers crowd the nearest
relay. Refusing them at a congested relay gave 1.5 to 4.5, since they arrive faster than the capacity is measured; it was not kept.

The crowded relay offered 25 to 33 Mbit/s to an egress of 12: with frame skipping at its bound, nothing limited the repairs. Senders now
stop repairing there, and it offers 14 to 16. Lowest frame rate and recovery in ms, on six seeds:

| Egress multiplier | With repairs | Without |
|---|---|---|
| 0.4 | 1.5 to 5.5; 2,141 to 3,038 | 4 to 9.5; 2,099 to 2,287. Every seed is better |
| 0.5 | 4 to 15; 1,366 to 2,412 | 8.5 to 15.5; 1,376 to 1,884. Three seeds are better, and three worse |
| 0.6 | 13.5 to 16.5; 672 to 1,790 | 12.5 to 18.5; 595 to 1,545 |

P5 therefore still fails at 0.5 and 0.6 on most seeds. A regression scenario at 0.5 (in commit `81e0336`) gave 15.5 by chance, and 10 after
an unrelated change to the client; it was withdrawn, since the case is not fixed.

What remains is the imbalance: 21 viewers share 12 Mbit/s, 0.57 each, where an even share is 16 viewers. On a seed that gives 8.5,
deferring failovers beyond the measured capacity for 1 s gave 7.5, and refusing them beyond the true capacity, which a relay does not
know, gave 12. Neither was kept.

[load-balancing](load-balancing.md) later fixed this case, and that of viewers that sleep. [cpu-starvation](cpu-starvation.md) continues
the work on the CPU floor.
