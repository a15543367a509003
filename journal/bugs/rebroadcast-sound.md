# A rebroadcast skipped sound without frames

ARCHIVE-20. Found by an independent tester (a model) of the archive.

- **Symptom:** Eight seconds of music were missing.
- **Cause:** `all_of` over no frames made the second off air.
- **Fix:** Its audio must be off air too.
- **Test:** `SegmentPlayer.PlaysASecondWithSoundButNoFrame`.
- **Reproduction:** the tester's scripts passed in one run each.
