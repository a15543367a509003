# Wrong answers of verify and export

ARCHIVE-21. Found by an independent tester (a model) of the archive.

- **Symptom:** A holder's damaged copy was ignored, as was `--show` with `--at`.
- **Cause:** Any three copies sufficed, and the fast path skipped the ID.
- **Fix:** Each holder must have a copy, and `--show` takes the listing.
- **Test:** `ArchiveReaderTest.VerifyRepairsAHolderAlthoughAFormerHolderHasACopy`, `ACaptureTimeSelectsNoOtherShowThanTheNamedOne`.
- **Reproduction:** the tester's scripts passed in one run each.
