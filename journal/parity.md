# Parity and redundant audio

With 3% loss on a backbone of 100 ms, a retransmission reaches the relay 200 ms after the original, when the viewers'
deadline has passed. Nearly every frame loses a packet, so a third of the seconds were bad. A viewer 80-140 ms from its relay has
the same problem. [repair-and-playout](repair-and-playout.md) had rejected a fixed 10% or 30% of parity for everyone. This design
sizes it for each path and block.

All figures are means from `voxcast simulate-gate`. "Without" is the same build with both mechanisms disabled.
None is from real processes.

| Seeds 1-10 | Bad seconds without, with | Switches a minute | Mbit/s per viewer |
|---|---|---|---|
| 3% loss on a 100 ms backbone | 32.7%, 0.0% | 359, 16 | 1.9, 4.7 |
| `links/lossy_backbones.toml` | 78.7%, 0.0% | 835, 30 | 6.1, 22.7 |
| An arena's busy Wi-Fi (2.5% in bursts of 6) | 0.73%, 0.64% | 72, 41 | 10.1, 10.6 |
| Its broadband viewers | 0%, 0% | 8.0, 7.3 | 24.0, 24.0 |
| `links/steady.toml` | 0%, 0% | 0.3, 0.1 | 6.95, 6.94 |
| `links/difficult_paths.toml` | 3.76%, 3.74% | 29, 28 | 12.7, 12.7 |
| `regression/sold_out_last_relay.toml` | 41.4%, 41.0% | 51, 52 | 0.86, 0.86 |
| `regression/sold_out_starved_failover.toml` | 41.8%, 42.1% | 144, 139 | 0.73, 0.73 |

`marginal/venues.toml` seemed worse on those seeds (4.6%, 5.9%). On 40 others the change was 0.2 points, with a 99% interval of 1.9.

## The code

Reed-Solomon with a Cauchy matrix: a row does not depend on the number of rows, so viewers with different amounts of parity share
one computation. We wrote it, in about 100 lines, because the receiver also builds for WebAssembly, Windows and arm64 and ISA-L would be a
dependency of each. Horner's rule over the coefficients' bits uses only XOR and shifts, which compilers vectorize. Ten rows for 100 fragments take
0.16 ms of CPU time to compute, and recovering ten fragments takes 0.18 ms (x86-64, `-O2`).

## Each rule

"Lossy" is `links/loss_and_jitter.toml` with sensors of 68-90 ms, a backbone of 25 ms, and busy Wi-Fi in place of its jitter cohort.

| Lossy, seeds 1-10 | Bad seconds | Switches | Luma steps | fps | Luma dB | Switches at 80-140 ms |
|---|---|---|---|---|---|---|
| Without | 2.63% | 312 | 156 | 29.28 | 34.59 | 608 |
| Chosen | 0.34% | 34 | 18 | 29.80 | 34.50 | 48 |
| Base parity directly after the base layer | 0.31% | 35 | 20 | 29.79 | 34.50 | 55, at 13% more bytes |
| A failure probability of 0.005, not 0.001 | 0.36% | 40 | 28 | 29.68 | 34.53 | 83 |
| At most 15% of the budget, not 30% | 0.26% | 47 | 27 | 29.68 | 34.56 | 79 |

An earlier build, on six seeds: parity for the base layer alone left 1.7% bad seconds of 2.5%, and all the switches. A failure
probability of 0.0002 was worse than 0.001 (0.85% against 0.54%).

**Charging.** Parity was first charged like a repair, through the budget's excess rate, which is smoothed over a second. That made
busy Wi-Fi worse than no parity (1.9% bad seconds against 0.9%, six seeds): when the link's rate fell, the parity of the old rate was
still charged, and took the whole new budget. It is now a fraction of the current budget (0.8% against 0.9%, 30 seeds).

**Congestion.** Without the three guards (loss behind a queue, after congestive loss, under the relay's limit), bad seconds rose from
41% to 65% in `sold_out_last_relay.toml`, from 42% to 55% in `sold_out_starved_failover.toml`, and from 6.9% to 13.6% for 40 headsets
behind a shallow buffer. A lone viewer behind a policer would have gained a little (0.38% to 0.06%). The guards were measured only together.
The window of 2,000 packets, the limit of 15% loss and the 33 ms to detect a loss are first guesses, and were not varied.

## Audio

Audio travels with the base layer, so that block's parity protects it too. Parity also shortens the playout delay, since fewer
deadlines are missed, which leaves less time for a retransmission. Repeating the two previous packets costs 115 kbit/s.

| Longest gap, lossy, seeds 101-130 | Busy Wi-Fi | 80-140 ms | 5%, bursts of 4 | 5%, bursts of 10 | 5% independent |
|---|---|---|---|---|---|
| Without | 40 ms | 72 | 19 | 55 | 5 |
| Parity | 43 | 43 | 35 | 50 | 11 |
| Parity and repeated audio (chosen) | 25 | 29 | 24 | 51 | 11 |

With the repetition, bad seconds were 0.34% instead of 0.26%; the base layer's block is larger. In the simulated arena, the mean of the longest gap was
already under 150 ms outside the recorded LTE trace. On its busy Wi-Fi it fell from 60 to 38 ms. Neither mechanism helps during a stall or a failover.
