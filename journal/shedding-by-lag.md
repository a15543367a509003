# Shedding by lag

## Problem

Three classes read one signal, the event loop's busy time: `CpuGovernor` shed layers, `CpuCapacity` admitted viewers, and `SaturationDetector` refused handshakes.
A stall counts as busy time, so a relay at an eighth of a core shed layers for its viewers and its whole subtree. The signal had been chosen because it also
shows a CPU quota ([overload](overload.md)), where shedding is the only remedy.

## Design

One governor has two signals. Utilization is CPU time over CPU time and idle time, so stalls leave both terms. Lag is the time since the thread was last idle,
less the capture time that it has advanced since, or the wait of its next stream; the longest sample is subtracted.

Over a whole busy period, a quota and a stall look alike: the thread gets exactly the CPU that it needs. They differ in the other periods. A crowded host
also stalls a thread that has time to spare, and a quota does not. So on a quiet host the loss of idle time counts as lag at once, and on a crowded one only after 2 s times the stalled fraction.

A stream counts toward the measured cost by the part of its full cost that it has: (5 Mbit/s + its rate) over (5 Mbit/s + its demand), and nothing without frames.
That replaces the rule that shedding counts as 70%, and covers new streams and audiences that join off air. Those give no measurement, so each counts as a stream of 15 Mbit/s.

## Steps

Simulated `starved_relays.toml`, in which all relays have 0.4 of their CPU for 8 s; seed 1, and seed 2 where it ran.

| Variant | Good seconds, % | Switches a minute |
|---|---|---|
| Busy time, as before | 78.7, 77.2 | 62, 55 |
| The frames' lag alone | 72.8, 75.2 | 283, 231 |
| With a threshold of 10 ms instead of 40, and a lower gain | 75.3 | 222 |
| With early shedding for 3 s after any lag. It would never end on a crowded host | 69.9 | 57 |
| With lost idle time, but only for the lasting part of the shedding | 70.3, 72.6 | 57, 56 |
| With lost idle time for both parts (kept) | 76.1 | 53 |

Under a quota, the relay's input waits too, and its viewers start probing long before its frames are late. The frames' lag alone therefore overshoots at every probe.

Wrong guesses:

- The lag of the input and the wait of the next stream seemed to add up. Right after a stall both contain it, so one stall of 141 ms shed eight layers.
- The governor seemed the only reason for lost layers. See the next section.

## A busy child looks like a queue

A child's receive times include the wait in its own socket. Its parent's `BackboneRateLimit` took that for a queue, cut 61 Mbit/s to 14, and needed 5 s to recover.
Simulated: one relay that stalls for 25% of the time, whose 440 viewers need more than its core after a scene cut. Each row adds to the last kept one; seeds 1 and 2.

| Variant | Good seconds, % | Switches a minute |
|---|---|---|
| The limit starts only after 100 ms of such feedback (commit `172b370d`). Delaying every decrease failed the test of narrow links | 93.7 | 140 |
| No limit at all, as a bound | 96.5 | 68 |
| **Feedback carries the time since the child was last idle,** and the parent subtracts it | 96.5, 94.4 | 68, 78 |
| **The rate limit follows only the lasting part of the shedding,** and the backlog threshold grows by 100 ms times the CPU use | 97.6, 93.7 | 46, 72 |
| With 200 ms | 97.4, 95.3 | 33, 30 |
| With 100 ms, and a layer shed from 88% utilization on, before any lag | 97.6, 92.3 | 46, 74 |
| **The threshold grows only on a host that stalls** | 97.4, 95.3 | 33, 30 |

The last row matters on a quiet host: when one relay takes over 2,000 viewers, recovery took 1,339 ms with 200 ms and 1,913 with 100, and takes 967.
Kernel receive timestamps would need no bound, but they use the wall clock, and a host that stops the whole machine delays them too.

That relay then tried a second layer every 400 ms at 80% utilization, and fell behind each time. Leaving the base layer only under 55% took it from 170 and 157 switches to 113 and 109.
Above 55% it still probes every 3 s: with small frames, full detail may fit where the base layer takes 60%.

A load that grows with the square of the shed fraction was meant to stop moves between nearly full relays. With three stalled relays and 900 viewers it gave 85.6 and 77.1% good seconds
against 84.6 and 78.9%, so it was not kept.

## Viewers that fail over on a stall

With the governor fixed, a loaded pair of stalled relays got worse: 224 switches a minute instead of 66. A trace showed 300 viewers leaving within 100 ms, at each stall of over 100 ms.
They doubled the other relay's load, and started again from a trial's base layer. A move cannot shorten such a stall, since it takes as long.

A relay now reports the jitter of its frames (95th percentile less median), and its viewers wait six times that, up to 140 ms. A failover from a quiet relay is as fast as before.
The viewer's own estimate could not serve: it includes the access link's jitter, which pings already tell from a relay's failure.

| Simulated, one seed | Without the margin | With it |
|---|---|---|
| Two relays at 85% utilization, stalled for 15 to 35%: switches a minute. Other changes lie between the runs | 205 | 51 |
| Twelve light relays, stalled for 10 to 40%: frames of trials; switches | 249; 26 | 0; 22 |
| The same with stalled encoders: switches | 50 | 43 |

## Real processes

A quiet 32-core VM, one run each. The first column is `172b370d` with a first form of the viewers' margin. The second is `dd5527fe`, which has everything above, and changes to
the playout margin, rate control, the backbone and admission. Its 16-core runs had another load test beside them. [overload.md](../docs/performance/overload.md) has the rest.

| | First | Second |
|---|---|---|
| Crowded hosts: good seconds without stalls; with them, % | 99.2; 98.4 | 99.6; 98.2, the mean of five seeds |
| Their switches a minute | Not recorded; 101 without the margin | 78 |
| `world.toml`, seed 1: good seconds, % | 47; about 60 without stalls | 55, with 596 switches a minute and a lowest frame rate of 1 |
| 1,400 viewers on two cores: good seconds, % | 100 | 85 |
| 2,800: Gbit/s; good seconds of the admitted, % | 8.3; 100 | 7.5; 100 |
| Three of four relays stop, 2,000 viewers: recovery, ms | | 2,580. It was 1,085 and 1,255 before this design, and is 1,114 in the simulator |

## What remains

- **The last row fails P3, and was not traced.** The simulated trace shows a weakness that may be the cause: the first idle sample ends the shedding for the backlog,
  while the lasting part is only 5 of 11 layers, so the relay falls behind three more times.
- The bad seconds at 1,400 viewers, and in one of two join storms, came with nearly full traffic. In a repetition on a shared machine, such seconds had all 12 layers on both relays
  and a deficit of 3.6 dB, while the encoder waited for a CPU. That points to the encoder's frames, but the first runs kept no record.
- In `world.toml` the busiest relays really lack CPU. A viewer costs about 3 ms a second, and each relay is pinned to a core that the load generator's real-time threads also use.
  Six relays shed for 45 to 92% of the time. Senders also cut 4 to 10% of the frames, which would explain most switches.
- A browser's TLS handshake still has no priority. A page could announce its proof in a STUN request first, which would mark its address as urgent.

## A relay's loss in a join storm broke P3 on a slower host
`relay_loss_in_join_storm.toml` recovered in 274 ms on a quiet machine. On ten slower cores, with two other load tests beside it, it did not. A trace of the surviving
relay showed a sawtooth for 3 s: a backlog shed most layers, the first idle sample returned them, and the thread stayed saturated. The hellos grew to 12,000 a second, presumably because
the socket dropped them and their senders repeated them.

| Rule | Runs over 2 s | `recovery_max_ms` |
|---|---|---|
| `56fe1517` | 0 of 4 | 0 to 468 |
| Shedding by lag alone | 4 of 5, of which one was invalid | 421 to 2,970 |
| Without `catch_up_tolerance` | 1 of 1 | 3,019 |
| A saturated sample with an urgent hello sheds all detail | 1 of 7 | 420 to 2,078 |
| The same for 2 s after five urgent hellos | 1 of 9 | 429 to 3,300 |
| **And for a backlog with 20 hellos in a sample (chosen)** | 0 of 10 | 243 to 778 |

In the failure of the fifth row, 39 viewers that the lost relay had just admitted froze for about 2 s or more. Why they waited was not traced, and ten runs do not show that it is gone.

**Cost.** In `overload_in_join_storm.toml`, the admitted viewers had 73, 76, 98, 99 and 100% good seconds, against 100% in three runs before. The full-size storms were not run again. [One rule](takeover.md) has since replaced these two.

On another VM at `b242bff6`, `crowded_hosts.toml` had 90.7% good seconds without stalls and 83 to 88% with them, far below the 99.6 and 98.2 above. Its relays used 7 cores and waited for 8, and the host withheld 1%.
The earlier commit did not run beside it, so a regression is not ruled out.

## The loss on crowded hosts was mostly not the governor's

A temporary trace attributed each switch to the sender's reason for that frame's layers, and logged every encoder's effort level.

| Observation | Cause |
|---|---|
| On 16 cores, relays shed for at most 0.6% of the viewers' time, with 48 to 116 switches a minute | The encoder took stalls for overload, and moved a stage of 300,000 points to tiles and back every 5 to 12 s. Each move cost every viewer a few frames without detail |
| Only the relays stalled, and the encoder had CPU to spare: 99.5% and 29 switches | Detail that a stall delayed beyond the playout margin |
| On cloud hosts, most shedding relays had a load of exactly 1 | [Standbys took a part of the egress](bugs/standbys-take-egress.md) |

With the encoder's own fixes, 32 cores gave 97.9% and 20 switches without stalls, and 96.4, 98.1 and 97.8% with 53, 52 and 36 switches on seeds 1 to 3. The relays shed for 0.4 to 1% of the time. Seed 1 still moved to tiles once.
The loss without stalls thus ended without a change to the governor. The earlier commit was not traced on 32 cores, so the encoder is its probable cause, not a proven one.

**Runs of stalls.** Only the longest stall of a busy period was excused, so two in a row shed layers that returned one by one. The lag that sheds such layers now has the same tolerance as lost idle time: 2 s times the stalled fraction.
In the unit tests' model of a thread, with stalls that take 70% of the time for 600 ms in every 2 s, and 10% otherwise:

| CPU use at full detail | Time with a shed layer, %: before; after | Under 8 of 12 layers | Over five frames behind |
|---|---|---|---|
| 0.3 | 6.5; 0.2 | 0.1; 0.1 | 3.3; 3.4 |
| 0.4 | 25.9; 0.6 | 1.3; 0.1 | 6.3; 7.3 |
| 0.5 | 50.2; 2.6 | 5.2; 0.2 | 8.8; 12.4 |
| 0.6 | 81.2; 35.3 | 10.2; 1.7 | 11.5; 18.2 |

So a busy thread pays for it with later frames. It was not measured by itself on real processes. A backlog threshold that ignores the CPU use changed nothing. No rule became unnecessary.

With 20,000 viewers of `band.toml`, 11 to 25 of 200 relays still shed, before this change. Many of them have 7 to 11 children and few viewers: one thread forwards to all children, and viewers' layers are not its load.
A relay whose first thread is left with the base layer still forwards no tile.

**Result.** At `a833e675`, with a larger playout margin on jittery links too: 98.1% and 10 switches without stalls. Seeds 1 to 5 had 98.2, 97.8, 98.0, 98.3 and 96.1%, a mean loss of 0.4 points, and 25, 45, 48, 24 and 63 switches.
Their mean of 41 misses the aim of 40. The worst run moved to tiles, which makes a frame wait for the slowest of three stalling encoders. The other two were not traced; [failovers between encoders](slow-parents.md) are the first suspect.

## A system test on a busy machine

`test_relay_cpu.py` failed beside other work although its runs were valid. Validity checks only the load generator, whose threads are real-time. With ten busy loops on its ten cores, each relay waited for longer than it ran, and three
of three cases failed; with a nice value of -10, all three passed. Beside a build in another session one case still failed, since autogroup scheduling ignores nice values between sessions. The test now also raises its own session's priority. No bound changed.
At a load average of 110 to 170, four cases then passed three times. `last_loaded_relay` was skipped each time, since its load generator ran late.

One later failure had no freeze at all: the harness's recording lacked a second of frames, so the decoding viewer's did not count. The disk was stalling, and the recording thread writes synchronously. That is the probable cause, and is not fixed.
