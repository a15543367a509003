# What the fixes of 0.2.0 cost together

`voxcast loadtest arena.toml --scale cores_32` on real processes: 600 viewers, one virtual machine with 32 cores (AMD EPYC, family 25) and 1 to 4 s of
steal in a run. Commits d0219de and bee7592 alternated, three runs each, on seed 20270201. All six met every required criterion.

| | d0219de | bee7592 |
|---|---|---|
| Good seconds, % | 96.6, 97.4, 97.4 | 96.8, 96.6, 97.2 |
| The same for the 5th percentile viewer | 84.3, 84.3, 83.6 | 80.9, 80.9, 80.9 |
| Quality switches a minute in the worst cohort other than the LTE trace, p95 | 38, 33, 32 | 77, 72, 64 |
| Longest recovery, ms | 1,102, 1,227, 1,199 | 1,148, 1,573, 982 |
| Median cores of encoders; relays | 5.64; 2.62 | 5.67; 2.57 |

The lower fifth percentile and the doubled switches were not bisected, and the cohort was not recorded. The simulator later showed [a cause of the switches](bugs/download-queue.md).

`make gate` from seed 1799482181 was stopped after about 26 seeds of each file, with 141 failed runs and no generated scenario among them:

| Scenario | Failed runs | Failure |
|---|---|---|
| The two `distant_region`, `relays_far_from_stage`, `viewers_far_from_relays` | 104 | [Distance](bugs/one-way-delay.md) |
| `download_near_deadline` | 21 | Not examined; it fails P5 on its known seed |
| `probes_on_starved_relays` | 9 | Recovery in up to 2,680 ms, or down to 9.5 fps |
| `downloads` | 4 | P5, down to 0 fps |
| `sold_out_last_relay`, seed 1799482184; `sold_out_starved_failover`, 1799482201 | 2 | Recovery in 2,023 and 2,136 ms |
| `rate_drop_after_relay_crash`, seed 1799482205 | 1 | An eviction |

Of `simulate-random --partitions` seeds 22, 30, 33 and 44, which failed before the timebase's fixes, only 44 still does: it recovers in 2,203 ms.

## The later fixes

The same arena, with d261dba alternating against f7d8457 (the first three figures) and 8eb40d3 (the last three). The host was busier in each first run.

| | d261dba | f7d8457; 8eb40d3 |
|---|---|---|
| Runs that failed a required criterion | None | **The first, with a viewer at 3 fps.** Its report was not kept |
| Good seconds, % | 93.9, 96.4, 95.7; 94.8, 96.5, 96.6 | 95.5, 95.9, 95.7; 94.7, 96.6, 97.1 |
| Late viewer-seconds | 463, 220, 214; 348, 204, 176 | 497, 455, 437; 637, 280, 235 |

The additional late seconds are [fixed](bugs/arena-late-seconds.md). The simulator's fix of the quality switches does not show on real processes: households had 67 to 80
a minute on f7d8457, against 74 to 87.

## The last fixes

The same arena, with b06797da alternating against 2c694751, which still had three fixes that were later undone. The host grew quieter with each run, so the pairs show no cost or gain.

| | b06797da | 2c694751 |
|---|---|---|
| Wait for the host's CPUs, s | 1,083, 581, 66 | 737, 315, 4 |
| Runs that failed a required criterion | The first, which was also invalid: 2,339 ms and 5.5 fps | None |
| Good seconds, % | 69.6, 90.2, 96.7 | 87.0, 94.7, 97.2 |
| Late viewer-seconds | 2,123, 808, 209 | 1,165, 374, 161 |
