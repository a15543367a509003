# A shallow buffer held a relay at 10 frames a second

T7-2, found by an independent tester (a model) of live delivery.

**Symptom.** With an egress a little above 25 viewers' base layers and a buffer of 10 ms, the relay used about half of it, and all viewers stayed at 10 frames a second.

| Cause | Fix |
|---|---|
| Each frame left for all viewers in one burst, which overflowed the buffer at any budget above a third of the frames | While the egress is congested, `FanOut` spreads the viewers over 30 ms |
| Senders subtracted 0.25 Mbit/s for audio and headers from their allowance, although whole streams were smaller than that | For up to 60% of the frames, they subtract what they measure |

**Results.** The tester's script passed at its 8 Mbit/s with and without the fix on the developer's machine, so it was run at 6.5, once with each of 5 and 10 ms.
Before, viewers stayed at 10 frames a second to the end. Spreading alone gave 9 to 31. With both fixes they had 16 to 30 from the fifth second on, except for one second with 14.
The first four seconds still had as few as 6. Simulated, `shallow_shared_link` failed 9 of 20 seeds before and none after.
With the [faster recovery](slow-egress-recovery.md), the script passes 5 of 5 runs at 6.5 Mbit/s, with 5 or 10 ms. Its viewer has under 15 only in the first two seconds.

**Still open.** In `shallow_shared_link`, the 24 streams need 8.75 Mbit/s at 30 frames a second, most of it for audio and headers. The means include the time before the limit:

| Link, Mbit/s | 9 | 8 | 7 | 6 | 4 |
|---|---|---|---|---|---|
| Mean frames a second | 26 | 20 | 14 | 12 | 9 |
| Failed seeds | 0 of 20 | 10 of 30; 3 of 6 before | All | All | All |

At 7 Mbit/s the link is full, at about 10 frames a second. At 8 the frames fit, but each probe for more capacity loses some.
`shallow_link_near_capacity` fails on 8 of 20 seeds, and seed 4 was the expected failure. After [two later fixes](../marginal-seeds.md#headroom-cost-promised-frames), none of 30 fails.

**Cost.** On a congested relay, frames leave up to 30 ms later. `handover_under_egress_limit` has 3.2% bad seconds instead of 2.8%.
`sold_out_starved_failover` has 52.4% bad seconds instead of 51.0%, and one of 30 seeds, 2018, recovers in 2,140 ms,
against none before and one of 26 in an earlier gate.

**Tests.** `FanOut.PacingSpreadsTheStreamsOfAFrameOverItsInterval`, `KeepsFifteenFramesASecondIfTheyFitTheAllowance` and `shallow_shared_link.toml`.
