# A lost segment repeated the scrub every 10 s

- **Found by:** A lead of an independent tester (a model) of the archive. A developer (a model) reproduced it on real processes.
- **Symptom:** With one second damaged on every node, each read its whole archive again and again. After 45 s, `damaged_segments_total` was 5.
- **Cause:** A failed repair failed the pass, which was retried whole.
- **Fix:** Only the failed seconds are retried between passes, and each counts once until it is repaired. A failed directory listing still repeats the pass.
- **Test:** `AScrubRetriesOnlyALostSegmentAndCountsItOnce`.
