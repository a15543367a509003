# `status` showed a false gap after `stage hold` (T21-8)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** For about 2 s after each hold, `archive_gap_seconds` was 3 or 4.
- **Cause:** The finished live period extended the show at once, but a second enters the coverage only after its commit and the next sweep.
- **Fix:** A gap at the show's end counts once its first second is 8 s old.
- **Cost:** `status` shows a short missing end up to 8 s later. `replay` reads the manifest, and is unaffected.
- **Test:** `StageHistoryTest.AShowsEndIsMissingOnlyOnceItsSweepIsOverdue`.
