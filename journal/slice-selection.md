# A rung for each slice, in the live product

[slice-design](slice-design.md) measured the selector offline. This entry is about putting it between the byte budget and the decoder.
[docs/delivery.md](../docs/delivery.md#detail-by-view) describes the result.

## Decisions
| Question | Choice | Reason |
|---|---|---|
| Who chooses the upsampling depths? | The viewer, from two bytes of hints for each slice | The plan had the viewer run the selector, which needs bounds and errors on the wire. With the rungs fixed, decode time and points are both linear in the added points, so one greedy pass by rank suffices. It also works on a frame that lost units |
| Which frame's slices? | The one being sent, with costs smoothed per unit of area | The dancers get 2.5 new ids a second. A choice for the previous frame would show each of them coarse once |
| Layout of the options | By rung, with four slices in a vector | The prototype listed every product of form and depth. The best form does not depend on the depth, so a pass adds them instead. A layer limit is then a shorter loop, and one offer serves all viewers |
| Viewers without a pose | Keep `LevelSelector` | The plan deleted it. Those viewers share blocks and parity only if their choices are nested, and prices do not give that. It also supplies the levels below the trunk and the rate of a resumed stream. The selector was not measured on them |
| A cut for a backlog | The same choice at twice the price of bytes, repeatedly | The held choice stays, so the next frame returns to it |
| Spare bytes | They have a least price | Otherwise slices out of view take every layer on a fast link |

Faults of the prototype, found by unit tests:

- It gave the whole remainder to the first slice. Of ten equal slices, one rose two rungs and the others none. Each now takes its step with the best ratio.
- A choice within 10% of the best held forever, with half of the link unused. A choice that lowers no slice now needs only 2%.

Faults of the integration:

- The load test verified checksums without the viewer's depths.
- A viewer resumed after a failover at its top layer for the whole stage: about 60 Mbit/s on a link of 12. `ResumePoint` now has a frame size.
- The page took one spacing for all points, so coarse slices hid that fine ones were sparse.

## Simulated
`band.toml` at `cores_32`, seed 1, `--coarse-content`. Cells of cohorts are view error in pixels; view luma in dB; Mbit/s.

| | Good seconds, % | Switches, p95 | `front_row` in 24-40 s, px | Face, dB | `front_row` | `front_row_narrow` | `floor` | `balcony` |
|---|---|---|---|---|---|---|---|---|
| `56fe1517`: one level | 54.7 | 9.9 | 4.96 | 6.85 | 3.33; 33.3; 20.5 | 5.61; 30.3; 8.4 | 4.12; 30.6; 11.0 | 0.89; 32.5; 19.3 |
| The selector, on 15 slices of version 2 | 89.8 | 20.3 | 3.08 | 4.75 | 2.28; 35.6; 30.4 | 4.63; 30.5; 7.9 | 3.67; 30.6; 10.6 | 0.72; 33.4; 25.0 |
| With version 3 | 99.3 | 12.8 | 2.47 | 0.0 | 2.11; 36.0; 28.9 | 2.66; 32.0; 8.7 | 2.23; 31.0; 13.5 | 0.64; 35.3; 27.0 |

Nearly all switches of the last row are base-only frames at the two faults. Without poses, 40 viewers of the same show went from 99.6 to 100% good seconds,
and gained 0.5 to 0.8 dB of luma. The arena at `cores_8` stayed at 98.8%, and only LTE's error rose by over 0.3%, by 2%.

| Least gain for twice the bytes (60 viewers) | Good seconds, % | `front_row`: luma, dB; Mbit/s | `floor` |
|---|---|---|---|
| 5% | 99.3 | 36.4; 28.8 | 30.9; 14.2 |
| **12% (chosen)** | 99.3 | 36.2; 26.6 | 30.8; 14.0 |
| 25% | 98.7 | 35.8; 22.3 | 30.6; 12.9 |

## On real processes
32 quiet cores, one run each. The baseline is that of [baseline-large-shows](baseline-large-shows.md), from another machine of the same kind; these runs did not alternate with it.
The simulator's 99% did not carry over, because the encoder shed layers: see [rig-reading](rig-reading.md).

| | Good seconds, % | Switches, p95 | `front_row` in 24-40 s, px | Face: band less solo, dB | Relays, cores | Gbit/s |
|---|---|---|---|---|---|---|
| Baseline, seeds 1, 2, 3 | 45, 64, 60 | 72, 107, 62 | 9.05, 6.50, 7.13 | 7.35, 5.12, 5.36 | 0.70, 0.77, 0.77 | 1.5, 1.8, 1.8 |
| `fb2f3e1e`, seeds 1, 2 | 50, 72 | 87, 124 | 14.7, 3.35 | -0.1, 0.6 | 0.73, 0.89 | 1.8, 2.4 |
| `38c1dae7`, with reader threads, seeds 1, 2 | 9.8 (crowded host), 83 | 111, 114 | 15.3, 2.82 | 8.4, -0.3 | | |
| The same with 1.1 GiB touched at start-up, seed 2 | 93.5 | 85 | 2.72 | -0.6 | 1.07 | 2.8 |
| **The same with separate heaps instead (chosen), seed 2** | 95.8 | 72 | 2.69 | -0.7 | | |

Seed 1 was each machine's first run. In the fourth row, the cohorts had 2.27, 2.76, 2.97 and 0.88 pixels, and 33.3, 30.3, 28.6 and 31.9 dB. The baseline's seed 2 had
5.60, 6.10, 4.05 and 1.12, and 30.2, 29.9, 26.9 and 31.0.

### Alternating runs of release 0.2.0 and `aa46e196`
One machine, in the order of the rows. The baseline is `93f7fba0`. "Host wait" is the time for which the 32 virtual CPUs waited for the host; seeds 1 and 2 of `aa46e196` have one figure for both of their runs.

| Seed | Version | Host wait, s | Good seconds, % | Switches, p95 | `front_row` in 24-40 s, px | Face deficit: band; solo, dB | Relays, cores | Mbit/s a viewer |
|---|---|---|---|---|---|---|---|---|
| 1 | Baseline | 186 | 41.5 | 128 | 13.89 | 5.81; 1.93 | 0.83 | 8.0 |
| 1 | `aa46e196` | 249 | 51.1 | 170 | 11.23 | 0.94; 1.05 | 0.88 | 9.3 |
| 1 | With TCMalloc | (same) | 70.8 | 144 | 3.76 | 0.63; 1.03 | 0.97 | 11.8 |
| 2 | Baseline | 3 | 65.6 | 67 | 6.49 | 6.50; 1.38 | 0.80 | 10.6 |
| 2 | `aa46e196` | 41 | Lost | Lost | Lost | Lost | Lost | Lost |
| 2 | With TCMalloc | (same) | 92.7 | Lost | Lost | Lost | Lost | 14.0 |
| 3 | Baseline | 2 | 64.1 | 87 | 7.20 | 7.09; 1.00 | 0.72 | 8.9 |
| 3 | `aa46e196` | 1 | **95.2** | Lost | Lost | Lost | Lost | 15.6 |

- **The lost figures.** The script that summarized the reports failed on an empty `received_mbps` in the CSV of seconds, and the reports were deleted with the machine. Only the end of the load test's own
  summary remained, and for seed 2 only that of the second run. There was no time to repeat the series. So the view error of 0.4 of the baseline's still rests on the earlier runs of seed 2 above.
- **Required criteria.** Seed 1 with TCMalloc failed P3, with a `recovery_max_ms` of 2087. Seed 2 without it is unknown. The other six runs passed.
- **Refusals.** `floor` had 3 seconds with the verdict `refused` in seed 2 with TCMalloc, and 12 in seed 3, although both runs admitted everybody. They probably are the rows with the empty field, of which the baseline had none. Not traced.
- **Cohorts in seed 1**, baseline and then `aa46e196`: 6.74, 7.20, 6.26, 1.37 and 2.87, 3.77, 4.07, 1.12 pixels; 28.0, 27.3, 26.7, 28.4 and 31.8, 28.4, 26.7, 29.3 dB.

The floors of 96% good seconds and 25 switches a minute were not reached in any run whose figures remain.

### Where the time goes
The run with separate heaps, in ms. The limits are counted as for the baseline, with 1.5 times its bytes and 9.5 cores of encoding.

| Phase | Mean | p99 | Limit | Baseline, mean |
|---|---|---|---|---|
| Sensors | 89 | 94 | 89 | 89 |
| Rig to encoder | 4 | 12 | 0.2 | 6 |
| Fusion; base layer; fine layers | 14; 8; 17 | 38; 43; 61 | 20 together | 17; 9; 20 |
| Backbone | 23 | 54 | 16 | 17 |
| Relay | 5 | 24 | 1.2 | 3 |
| Access link | 32 | 81 | 29 | 27 |
| Playout margin | 34 | 100 | 0 | 78 |
| Decoding | 25 | 57 | 25: the selector spends it | 26 |
| Refresh | 7 | 14 | 7 | 7 |
| **First displayed** | **257** | 336 | **187** | 299 |

That is 1.4 times the limit. The spread over the relays and the roles' waits were not saved from these runs.

### What stands in the way
**Switches.** For each viewer in 36 s, in the fourth row; the frame on the worse side of the switch had:

| | `front_row` | `front_row_narrow` | `floor` | `balcony` |
|---|---|---|---|---|
| Only the base layer, or the trunk | 11.7 | 11.7 | 22.6 | 8.6 |
| Fewer layers or far lower rungs | 3.4 | 1.1 or more | 3.5 | 3.4 |
| Less upsampling | 0.7 | 2.4 | 3.5 | 0.7 |
| Other rungs of about the same sum | 2.7 | 6.6 | 4.8 | 5.2 |

Only the last row can be the selector's own. It is at most 0.6 in the simulator; real runs score a frame with the errors of one up to a second away, and how much
that adds was not separated. The first row is late frames and the faults: 39 frames reached over a fifth of the audience without detail. When the
failed encoder returns, both encode every layer for some seconds, and both shed.

**Relay CPU** is 1.39 times the baseline's, for 1.52 times the bytes. In a profile with 50 viewers, the kernel has 35%, copies 14%, encryption 7%, parity 4%, and the search 0.6%.

| Change | Effect |
|---|---|
| Parity by byte shuffles instead of Horner's rule | It was 1.6 ms for each viewer-second in a simulated band, since no row is shared; 0.2 ms in that profile, at half the bytes |
| Blocks with hints in a cache of their own, with one set of buffers | They no longer evict shared blocks or each other. Not measured alone |

## Pictures
The page, in Chromium, 1 m from a person of the TUM recording, with and without a pose. The machine was too busy for 30 frames a second, so the stage had 10, and a third of each rate.
At 5 Mbit/s the eye is a smear without a pose and distinct with one. At 10 the difference is small, and exact geometry shows the camera's depth steps as thin
gaps, which the predicted surface had closed. Directly after a turn the picture is whole, with 102,000 points instead of 288,000. Four frames later it had 176,000 and a sharp face.

## Not done
- **Blocks in slice order.** A truncated block costs the nearest slices their colors; `FlashFilter` hides such a frame if it can. That is at most the second row above, a tenth to a fifth of the switches.
- **Decoding slices as they arrive** needs that order, and a job that can start before its units are complete, in the native viewer, the browser and the harness.
  It could save at most the shorter of transfer and decoding, about 18 ms on the band (calculated).
