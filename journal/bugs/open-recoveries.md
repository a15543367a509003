# RECOVERY-1 (T1 to T11) and LIVE-1: recoveries that still exceed 2 s

Generated scenarios found these. `KnownSeeds` has the expected failures, and `SourceSearchTest` that of LIVE-1.

| Run | Cause | Status |
|---|---|---|
| Seeds 8275, 8317 | A spare encoder starts with under 0.01 cores, and needs about 1 s for its first frame | [Fixed](starved-spare-encoder.md): 0.9 and 1.4 s instead of 4.7 and 33 |
| Seed 910046 | While the near relays are paused, distant viewers have a round trip of 340 ms to the stage. Frames arrive 216 ms old with an error of 170 ms | [No fix exists](one-way-delay.md) (DISTANCE-1) |
| Seed 771765 | Feedback filled an uplink of 0.3 Mbit/s | Fixed by a limit on the feedback rate |
| Seed 30508 | A viewer stays on a relay with a tenth of its egress, which delivers most frames. One freeze of 200 ms starts 1.9 s after the fault | [Partly fixed](moves-to-failed-egress.md); it comes and goes with timing |
| `sold_out_starved_failover` | In seed 1799482201, a viewer of a distant, surviving relay had one freeze of 228 ms, 1.9 s after the crash | That seed passes by timing only |
| `sold_out_last_relay` | In seed 1799482184, a viewer's first two handshakes with the last relay did not complete | That seed passes by timing only |
| `search_fills_stalled_uplink` | The link fails for 1.7 s before a failover to a relay 160 ms away can finish | 3 of 60 seeds before the fixes of failover, 5 after |
| `--partitions` seed 69 | After five of six relays are cut off, a viewer on the last one gets no frame for 1.1 s | Not traced further. It now passes, as do all of the first 400 |
| LIVE-1, LIVE-14 | Of 200 relays, one has frames | One attempt failed. Tripling each step finds it in time, but every viewer then makes 200 handshakes whenever the rigs stop. With frames on 22 of 100 relays, it also raised the freeze on uplinks of 0.3 Mbit/s from 2.2 s to the rest of the run, 5 s. Relays could name the peers that they cannot reach; not built |

Of 500 generated scenarios from seed 900001, four failed before the fixes of failover and three after. Seed 900177 has 0 fps and 900183 a
skipped criterion, as before. Seed 900198 newly recovers in 2,117 ms. It was not traced, and has no test.
After later fixes, 900177 passes.

Seeds 30401 and 900183 failed only because no viewer had 2 s without an event, so a criterion was skipped. The check excused a low frame rate
after disk faults, on which no live frame depends. It no longer does, and both pass in `KnownSeeds`.

Of 200 generated scenarios from seed 940001, three fail. Seeds 940154 (9 s) and 940163 (3.5 s) have
encoders that lack CPU, and failed alike before the latest fixes. They are untraced expected failures in `KnownSeeds`.
Seed 940153 failed because [a refused trial counted as an eviction](refused-trial-counts-as-eviction.md), and now passes.
All 100 `--partitions` seeds from 930001 pass. Of the first 120 with `--stage-commands`, none shows a held frame, and seed 69 has 9 fps (COMMANDS-1).
Its cause is [loss at a shallow buffer](shallow-buffer-loses-base-layers.md).
