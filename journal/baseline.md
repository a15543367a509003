# Baseline

The baseline is commit `d46c503`: the product of release `6c8a6fd` with the [stricter checks](strict-checks.md).

```sh
voxcast loadtest arena.toml --scale cores_8 --seed N --report report.json
```

Real processes. The three runs shared one 32-core virtual machine (AMD EPYC), each pinned to 8 virtual cores of its own.
All were valid and met every required criterion.

| Seed | 20270201 | 20270202 | 20270203 | Target |
|---|---|---|---|---|
| Good seconds | 0.882 | 0.912 | 0.923 | 0.991 |
| Good seconds, 5th percentile viewer | 0.75 | 0.75 | 0.75 | 0.93 |
| Bad seconds: detail, freeze, late, frame rate | 196, 28, 19, 7 | 104, 29, 33, 20 | 111, 41, 6, 5 | |
| Switches a minute, p95: `broadband`; `busy_wifi` | 124; 335 | 120; 398 | 119; 537 | 4; 15 |
| Longest audio gap outside `recorded_lte`, ms | 380 | 100 | 140 | 150 |
| `broadband`: geometry error, mm; luma, dB | 4.2; 32.6 | 4.2; 32.5 | 4.2; 32.2 | |
| `narrow_link` | 13.2; 29.3 | 8.1; 30.0 | 13.1; 29.1 | 4.5; 31.9 |
| `weak_headset` | 7.3; 31.0 | 7.2; 30.6 | 7.1; 30.6 | |
| Archived frames; those with every layer | 0.998; 0.43 | 0.998; 0.55 | 0.998; 0.51 | 0.95; 0.999 |
| Cores: encoders, relays, harness | 3.2, 0.30, 1.2 | 3.2, 0.31, 1.2 | 3.4, 0.31, 1.2 | |
| Delivered to viewers, Mbit/s | 397 | 388 | 411 | |
| `unrecorded_frame_fraction` | 0 | 0 | 0 | |

The encoder limits these runs: it omits fine layers from half of the frames. That depends on the machine, so compare
only runs that alternate on one.

## The first baseline

Commit `5646a38` was the first on which the concert scenario met the
required criteria on real processes in a valid run.

```sh
voxcast loadtest concert.toml --scale cores_8 --report report.json
```

Real processes on 8 virtual cores (AMD EPYC, Zen 5), seed 20270108. Compilers ran at a lower priority
on the same cores throughout, so the encoder had less CPU than on an idle machine.

| Metric | Value | Criterion |
|---|---|---|
| `invalid_frame_count` | 0 | required 0 |
| `order_violation_count` | 0 | required 0 |
| `late_frame_count` | 0 | required 0 |
| `recovery_max_ms` | 360 | required 2,000 |
| `archive_mismatch_count` | 0 | required 0 |
| `archived_frame_fraction` | 0.9994 | required 0.95, target 0.999 |
| `admitted_fraction` | 1 | required 1 |
| `evicted_viewer_count` | 0 | required 0 |
| `base_layer_fps_min` | 28 | required 15 |
| `good_second_fraction` | **0.135** | target 0.98, missed |
| `good_second_fraction_p5` | 0 | target 0.90, missed |
| `excess_age_p99_ms` | 204; broadband 132 | targets 250; 150 |
| `excess_join_p95_ms` | 137 | target 150 |
| `geometry_error_p50_mm` | 13.6; broadband 13.5 | target 3.5, missed |
| `luma_psnr_p50_db` | 32.4; broadband 32.6 | target 33, missed |
| `quality_switches_per_minute_p95` | 50; broadband and narrow link 47 | target 8, missed |
| `freeze_max_ms` | 233; encoder fault 89, relay fault 133, rate drop 67 | targets 100, 250, 300 |
| `archived_complete_fraction` | 0.002 | target 0.99, missed |
| `particle_recall` | 0.11 | target 0.5, missed |
| `encoder_request_ratio` | 0 | target 0 |
| `age_drift_max_ms` | 42; weak headsets 19 | target 34 for weak headsets |
| `admission_response_max_ms` | 866 | |
| `encoder_egress_peak_ratio` | 3.8 | |
| `frame_age_p99_ms` | 284 | |
| `quality_deficit_p50_db` | 7.1 | |
| `audio_gap_max_ms` | 180 | |
| `audio_offset_p99_ms` | 17 | |
| `stage_switch_p95_ms`, `memory_growth_ratio` | not measured: one stage, one cycle | |

The harness's p99 scheduling delay was 0.2 ms (viewers) and 0.4 ms (backbone). Mean CPU use in cores:
encoders 2.5, harness 0.95, control nodes with etcd 0.40, rigs 0.34, relays 0.29, archives 0.12.

The same commit on a 32-core virtual machine of the same CPU type, one run each, also met every
required criterion:

| Run | Good seconds | 5th percentile viewer | Mean layers | Broadband error, mm |
|---|---|---|---|---|
| `cores_8`, pinned to 8 cores, with other load tests on the rest | 0.324 | 0.228 | 5.8 | 6.9 |
| `cores_32` with one cycle, alone | 0.643 | 0.519 | 7.3 | 4.0 |

### What limited it

2,717 of the 2,725 bad viewer-seconds had too little detail. Every cohort displayed about 5 of 12
layers at 2.2 Mbit/s whatever its link, because fusion and the codec took longer than a frame interval
and the encoder omitted fine layers. The simulator gave 0.98 for the same scenario: its CPU model was a
guess made before the codec existed, and measured decode times were 4 to 12 times the guess.

An earlier run, at the same priority as the compilers, was valid but failed P5 (`base_layer_fps_min`
2) and P4's archived fraction (0.87): the starved encoders could not fuse 30 frames a second, and no
layer can be omitted to make fusion cheaper.
