# BASE-1 (formerly F3 to F9): simulated runs that failed P3 or P5

- **Found by:** The gate and generated scenarios
- **Resumed streams:** Viewers that share a link ramped up together after a failover. Their growth is now up to 2.5 times slower:
  `redundant_trials_fill_link` failed 2 of 30 fresh seeds before and none after, with equal bad seconds.
- **Downloads:** Detail kept a download's queue at the deadline. It now stops 70 ms earlier. On 24 fresh seeds,
  `download_near_deadline` failed 22 times without a margin, 8 with 60 ms and 9 with 85 ms; seconds that only lack detail rose
  from 4.5% to 7-9%. `downloads` failed twice with each. Both stay open: 192 KiB at 5 Mbit/s hold 315 ms, which with 110 ms of
  capture and path exceeds 400 ms whatever is sent.
- **Seeds 8275, 8317 and 30401:** See [the later analysis](open-recoveries.md). The first two were wrongly attributed to capacity.
- **Later:** [Padding and a fade](download-queue.md) replaced that margin, and [`probes_on_starved_relays`](parity-starves-relay.md) was fixed.
- **Seeds 771765 and 771619:** [Feedback filled an uplink](feedback-fills-uplink.md), and [a base layer waited for detail](merged-base-layer-late.md).
  Of the fresh seeds 925001 to 925040, only 925013 fails. A distant viewer, whom 52c9b59 happens to refuse, joins a sold-out relay and displays 0 to 16 fps. It was not traced further, and passes since the fixes of failover.
- **Not fixed:** Seeds 1100, 30508, 771477, 771770 and 910002. Several other known seeds, and
  `sold_out_last_relay`, passed after unrelated changes of timing, which is no evidence of a fix.
- **Tests:** `KnownSeeds`.
