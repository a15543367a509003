# A merged load test report had one part's delivered rate (W9, narrowed)

- **Found by:** A developer's [load tests on several machines](../cluster-scale.md).
- **Symptom:** `viewer_delivered_mbps` of `loadtest --merge` was that of the busiest part.
- **Cause:** `merge_run_record` kept the maximum of every diagnostic.
- **Fix:** It adds `viewer_delivered_mbps` and `viewer_socket_drop_count`.
- **Cost and limits:** None. Parts without a decoding viewer are still scored leniently.
- **Test:** `RunRecord.MergeAddsTheViewersTotals` failed without the fix.
  On real processes, two parts of 5.26 Mbit/s now merge to 10.52.
