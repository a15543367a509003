# Viewers for each relay core

## Problem

With `concert.toml --scale viewers_3600`, four relays of four threads gave 87.5% good seconds. They sent less than with 2,400
viewers, on under 6 of their 16 cores, and 1.8% of the viewer-seconds were refused. Unless stated otherwise, figures are from real
processes on one 32-core Zen 5 machine that also runs the encoders and the load generator.

## The bottlenecks

| Finding | Evidence | Change |
|---|---|---|
| The CPU governor only went down | A thread at 28% of a core served 3 of 12 layers. A layer returned only after 500 ms without one frame over 70% utilization, and frames between 70% and 90% did not end an overload | Any frame under 90% ends an overload, and the mean utilization permits an increase: 12 layers |
| A layer limit is a poor control | With three performers, decoders keep viewers at 8 layers, so the first steps save nothing and the next hit everyone | Each step also takes 22% off the total rate, from the fastest streams first |
| The viewer limit ignored the threads | 2,000 with half in reserve is 1,000 for each relay, and the near region needs 1,260 | The default is 1,000 for each thread. Refused seconds fell from 1.8% to 0.02% |
| Viewers moved too late | They left from a mean utilization of 85%, when single frames were already overloaded | The load is 1 at 70%. At the three performers' entry, 1,570 and 920 viewers become about 1,220 and 1,270 |
| The load generator preempts the relays | At the peak, a relay's threads run for 1.8 s and wait for a CPU for 1.1 s in each second | Its cost fell by a fifth. See [the generator](#the-load-generator) |

A session's thread follows from its id, so viewers change threads only by moving to a standby session on another relay. Each thread
reports its own load, which evens out threads as well as relays. Moving a session within a relay was not built: with 225 viewers
on a thread, the hash is even to about 7%.

## The cost of a viewer

`relay_benchmark` showed what `fanout_benchmark` hides. With one dancer, a viewer's frame is 20 packets in 2.3 sends and 1.1 feedback
messages, and took 48 µs. The cipher and the kernel's copy need about 8; the rest is paid for each send, message and wakeup, mostly in
cache misses, since a thread's 225 senders hold about 4 MB.

Relay CPU ms for each viewer-second. Both versions of a row ran at the same time on a busy 8-core machine, so rows are not comparable.

| Change | Before | After |
|---|---|---|
| One block for each frame (1.4 sends instead of 2.3); prefetching each sender; no IPv4 identifier. Measured only together | 1.63 | 1.17 |
| Flat hash maps for sessions | 1.18; 2.73 | 1.31; 2.87: no gain within the noise, although the lookups left the top of the profile |
| Audio and inner layers wait for a later wakeup; feedback is read every 8 ms; shared cost sums; 32 cached blocks. Only together | 1.92; 1.48 | 1.63; 1.30 |
| Huge pages for the threads' heaps | 1.63; 1.30 | 1.51; 1.21 |

In the concert, the last two rows took the relays from 5.0 to 4.45 cores, at 6% more traffic. Reading feedback every 8 ms was
then withdrawn: around the relay's pause, 6% to 9% of the seconds had a freeze in three runs, against 0% to 1.2% in three with 4 ms.
That evidence is weak, since the baseline gave 1.1% to 4.6%, and the result was not measured again.

Against the baseline, the relays' CPU time is 0.91, 0.98 and 0.99, where the aim was 0.7. The baseline sheds so much detail that it has
80% good seconds. A faster decoder also raised the traffic by 15% between the first run and the others.

### The price of one block for each frame

Simulated with batching forced on for every relay, four seeds each. Bad seconds in percent:

| Scenario | Two blocks | One |
|---|---|---|
| `concert` | 0.03 | 0.04 |
| `loss_and_jitter`, `rate_drop`, `relay_faults` | 0.43, 0.18, 1.78 | 0.36, 0.15, 1.47 |
| `rate_drop_heavy`, `shared_link_churn` | 0.38, 0.73 | 0.76, 1.34 |
| `downloads` | 10.0 | 10.6, and one seed fails P5 |
| `handover_under_egress_limit` | 6.8 | 15.1; the longest freeze is 217 ms instead of 97 |

A full egress queue drops whole frames until feedback is overdue. In `fanout_benchmark`, with 100 viewers at 20 Mbit/s, the base layer
reaches the last viewers after 20 to 29 ms on a busy machine, where a separate pass took about 5; the detail is no later. A thread therefore batches only from 64 viewers on.

### What remains

Of 4.4 cores, the kernel takes 44%, our code 34%, AES-GCM 10% and handshakes about 7%. No function of ours exceeds 2%.

| Idea | Estimated gain | Why it was not built |
|---|---|---|
| Feedback for every second frame | 7% | It delays rate control on every link |
| Encrypting a block once | 9% | A group key needs a rekeying protocol for revocation and off-air stages, and lets one viewer forge media |
| `MSG_ZEROCOPY` | 4% | Loopback copies anyway, so it cannot be measured here |
| One decision for each group of viewers | 3% | Budgets, references and head poses differ for each viewer |

## The load generator

It costs twice as much as the relays. Delivering a packet without first copying it into a queue took it from 6.3 to 4.9 ms for each
viewer-second at 20 Mbit/s, and from 3.1 to 2.8 at 5.

| Viewer threads, one run each | Good seconds | p99 scheduling delay (limit 5 ms) |
|---|---|---|
| 24, unpinned | 99.2% | 0.65 |
| 18, each pinned to a core | 99.8% | **6.3** |
| 16, pinned, and the nodes on the other 16 cores | 99.3% | **9.4** |

The host matters more. While it took a quarter of the machine's CPU time, the earlier code gave 0.8% good seconds: every relay fell
to the base layer, and the handshakes of refused viewers took a fifth of their time.

## Fewer rules for overload

Simulated bad seconds in percent, 8 or 12 seeds, with one rule removed at a time.

| Removed | `starved_relays` | `sold_out_starved_failover` | Verdict |
|---|---|---|---|
| Nothing | 22.4 | 42.5 | |
| Fast growth once more than the old capacity is delivered, and the cap on growth | 20.4 | 42.3 | Deleted |
| With those, the separate floor and growth below the base layers' rate | 20.9 | 40.8 | Deleted |
| The margin of 1.5 on random loss | 21.3 | 46.3; 42.6 on 12 seeds | Deleted |
| A separate busy time for long samples | 22.4 | 42.5 | Merged with `backlog_threshold` |
| Smoothing of the delivered rate | 22.8 | 46.7 | Kept, with a shared gain |
| The limit on random loss | 22.4 | 42.5 | Kept: the governor's test with 20% loss never recovers |
| The limit on pongs | 23.3 | 43.3 | Kept |
| The CPU governor's rate limit | 23.0 | 42.5 | Kept |

Nearly all bad seconds of `starved_relays` follow the CPU limit: draining the first backlog sheds every layer, and each took up to
500 ms to return.

| Attempt | Bad seconds | Failed runs of `probes_on_starved_relays` |
|---|---|---|
| None | 21.6 | 2 of 12 |
| Stop shedding once only the base layer is sent | 18.4 | 6 of 8 |
| Return layers sooner in proportion to the shed rate | 25.5 | 4 of 12 |
| The same, only below half of the full rate | 17.5 | 1 of 12 |

Every row after the first had a change of the egress governor too. The last rule doubled the quality switches in `probes_on_starved_relays`,
and after the next change of rate control `starved_relays` had 21.9% with it, so it was removed again.

`probes_on_starved_relays` remains marginal: its relays stay saturated for seconds with only the base layer, and 2 to 6 of 16 seeds fail P3 or
P5 after any small change. Shedding sooner and skipping more or fewer frames did not help. Giving trials a third of the frames gave 2 failures
instead of 4 on one commit, and 5 on a later one; it was kept.
