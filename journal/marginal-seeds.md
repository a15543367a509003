# Required simulator runs that pass by chance

**Problem.** Runs are deterministic but chaotic. Messages that were 1 to 3 bytes shorter changed the result of 9 of 49 known seeds, so any
change of the protocol can fail a required run. Each such failure is a real violation of P3 or P5.

**Method.** An uncommitted patch adds up to 3 bytes to each uplink datagram and up to 15 µs to each path. A run that fails under some of these
perturbations is traced, and a fix is judged on them and on fresh seeds.

| Run | Failures | Cause |
|---|---|---|
| Generated 910002 | 1 of 4 perturbations | Late decodes, fixed below |
| `shallow_link_near_capacity` | 5 of 30 fresh seeds | Headroom and light loss, fixed below |
| Generated 771619 | A recovery of 3,023 ms on one commit | Repeated requests and a useless trial, fixed below |
| `search_sustains_its_own_queue` 1799600001 | 2,013 and 2,054 ms on two commits | The uplink's queue, below. Open |
| Generated 69 with `--stage-commands` | 1 of 2 perturbations | [COMMANDS-1](bugs/shallow-buffer-loses-base-layers.md). Open |
| `sold_out_starved_failover` 2018 and 1799482201 | 0 of 12 perturbations; 2,036 ms on an earlier commit | Not traced |
| `download_near_deadline` 1 and 771001 | 0 of 12 perturbations | Its failures depend on the links that a seed draws |

## Late decodes were not counted

The recovery of 2,160 ms in seed 910002 was no failover. Every base layer arrived in time, and one viewer froze for 200 ms when detail returned.
Its decoder fell behind, and finished whole frames 10 to 12 ms after their expiry time. `PlayoutBuffer` accepts that risk while `FlashFilter`
allows one more omitted frame, but the filter never learned of these frames, so the risk was taken for all of them. At 30 fps, the phase of a
refresh of 60, 90 or 120 Hz is the same for every frame: if one misses its refresh, so do the next.

A late decode now counts as an omitted frame. In `ASlowDecoderNearTheDeadlineFinishesMostFramesInTime`, 94 of 96 frames were late before, and
at most 9 are after. Such a viewer gets less detail instead. Six fresh seeds each of `relays_near_distance_limit`, `distant_region` and
`download_near_deadline` have equal results before and after.

## Headroom cost promised frames

A congested relay divided at most 92% of the capacity that it had measured. In `shallow_link_near_capacity`, audio and headers are two thirds of
each stream, so that headroom cost a fifth of the frames, and took viewers under 15 fps on a link that carries 19. Headroom now ends at the rate of 60% of
the frames, if the capacity carries that. On seeds 101 to 130, 1 run fails instead of 5, and the mean of the lowest frame rate is 18.1 instead of 15.5.
The longest freeze is unchanged, at a mean of 333 ms.

At the capacity, light loss then recurred for over 1.5 s. The governor took any loss of that length for random, discarded its capacity, and caused 45% of
loss within 0.5 s. Only intervals with over 10% count now. Over 20 perturbations each of seeds 1, 4 and 6, the lowest frame rate is 16 instead of 14, and no run fails instead of 2.
`shallow_shared_link` and `shared_link_dips` are no worse on 10 seeds.

## Repeated requests filled a slow uplink

In seed 771619, half of 18 relays are cut off, and a viewer with an uplink of 0.3 Mbit/s and a round trip of 140 ms searches among them. Each of up to ten sessions
repeated its request of 280 bytes every 75 ms, which alone fills that uplink. Late answers then made the sessions suspect, and each caused a trial of the next.
Sessions now share one rate of repeats. Six fresh seeds of each scenario; the mean and the highest `recovery_max_ms`:

| Interval for each other pending request | None | 60 ms (chosen) | 100 ms |
|---|---|---|---|
| That partition, of 13 relays, with 60 such viewers | 1,518; 1,998 | 1,410; 1,783 | 1,405; 1,755 |
| `search_fills_narrow_uplink` | 1,240; 1,376 | 1,152; 1,287 | 1,148; 1,276 |
| `search_fills_stalled_uplink` | 1,594; 1,611 | 1,594; 1,611 | 1,637; 1,767 |
| `search_requeues_in_uplink` | 1,556; 1,799 | 1,552; 1,788 | 1,552; 1,788 |

The same viewer twice gave a trial to a second session with its isolated primary. Such a trial always wins, which restarts the stall: for 400 ms the viewer
ignored a standby with frames, and then closed it. Until that session has a status, it now counts as isolated too. That is rare: it changed none of 16 other runs.

## A search fills a stalled uplink

In `search_sustains_its_own_queue`, two viewers share an uplink of 0.8 Mbit/s that stalls for 1.2 s. Meanwhile they queue about 55 KB: half of it
handshakes, and a third repeated join requests. Frames arrive 80 ms after the stall, but none can be displayed for another 0.7 s, since every
clock sample of the new relay has waited in that queue.

Not built: a faster backoff of join requests would save about 85 ms here, by calculation, and add about as much after an outage that drops packets.
The shared rate hardly applies, since only two or three requests are pending. The fix is one byte budget that includes the handshakes.

## Other scenarios

The 80 generated scenarios from seed 2800001 all pass, both with only the fix of the headroom and with all five. Their mean recovery (116 and 117 ms) and bad seconds (11.0%) are equal.

On four fresh seeds each of 15 of the gate's files, and 32 generated scenarios, no run fails, and no scenario has significantly more bad seconds than the baseline.
`slow_decoder` has longer freezes (175 ms, +68), and it, `handover_under_egress_limit` and `sold_out_starved_failover` are worse in some other columns. Release 0.2.0 is worse in the same ones.

## Marks

These seeds were expected failures, and are required now. Only the first two pass by a known fix, so the README keeps the issues of the others.

| Seed | Result | Why it passes |
|---|---|---|
| `shallow_link_near_capacity` 4 | 16 fps | The two fixes of the egress governor |
| Generated 910046 | 775 ms, 24 fps | The [time service](time-service.md) |
| Generated 940154 | No freeze, 26 fps | Not traced. It passes since the commits that added the time service and the handshake priorities |
| Generated 1799600367 | 1,995 ms | Chance: other commits have 1,953 to 2,032 ms |
| Generated 1799600561 | No eviction | Chance: it first passed when messages became shorter |
| Generated 69 with `--stage-commands` | 1,976 ms, 16 fps | Chance: other commits and perturbations have 9 fps, or 2,276 ms |
| `search_sustains_its_own_queue` 1799600001 | 1,662 ms | Not traced. It passes since the time service, and the uplink's queue remains |
| `sold_out_starved_failover` 2018 | 638 ms | Chance: it first passed when messages became shorter |
| `download_near_deadline` 2001 | 24 fps | Chance: 2 of 6 fresh seeds still fail |

Seeds 1799600367 and 69 are the likeliest to fail after the next change of a message, followed by 30508 (1,833 ms) and `rate_drop_after_relay_crash` (1,789 to 1,870 ms).
