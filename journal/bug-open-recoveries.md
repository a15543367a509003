# T1 to T11 and LIVE-1: recoveries that still exceed 2 s

Generated scenarios found these. `KnownSeeds` has the expected failures, and `SourceSearchTest` that of LIVE-1.

| Run | Cause | Status |
|---|---|---|
| Seeds 8275, 8317 | The surviving encoders have under 0.01 cores | [No frame rate fits](bug-failing-simulated-runs.md), by the cost model |
| Seed 771765 | Just after an encoder's pause, a link with a round trip of 200 ms falls to 5 Mbit/s. Its queue stays at 800 ms for up to 3 s | The [outage of 8 s](bug-standby-handshakes-fill-uplink.md) is fixed; this one is not |
| Seed 30508 | A viewer stays on a relay with a tenth of its egress, which delivers most frames. One freeze of 200 ms starts 1.9 s after the fault | [Partly fixed](bug-moves-to-failed-egress.md); it comes and goes with timing |
| `sold_out_starved_failover` | In seed 1799482201, a viewer of a distant, surviving relay had one freeze of 228 ms, 1.9 s after the crash | That seed passes by timing only |
| `sold_out_last_relay` | In seed 1799482184, a viewer's first two handshakes with the last relay did not complete | That seed passes by timing only |
| `search_fills_stalled_uplink` | The link fails for 1.7 s before a failover to a relay 160 ms away can finish | 3 of 60 seeds before the fixes of failover, 5 after |
| `--partitions` seed 69 | After five of six relays are cut off, a viewer on the last one gets no frame for 1.1 s | Not traced further. It now passes, as do all of the first 400 |
| LIVE-1 | Of 200 relays, one has frames. Asking all takes 200 handshakes of 1.6 KB, and every viewer would do so whenever the rigs stop | Relays could name the peers that they cannot reach; not built |

Of 500 generated scenarios from seed 900001, four failed before the fixes of failover and three after. Seed 900177 has 0 fps and 900183 a
skipped criterion, as before. Seed 900198 newly recovers in 2,117 ms. These three were not traced, and have no test;
after later fixes, 900177 passes. Seeds 910002 (2.1 s) and 910046 (a distant viewer without a picture for 13 s, only since the fixes of delivery) are
untraced expected failures.
