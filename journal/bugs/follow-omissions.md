# A follower omitted reports after an outage

ARCHIVE-10. Found by an independent tester (a model) of the archive.

- **Symptom:** Seconds were missing without an error.
- **Cause:** A failing feed started no recovery, and a recovery began at the oldest report seen.
- **Fix:** A failing feed starts recoveries, which begin at the follower's start.
- **Test:** tests/archive/report_recovery_test.cpp.
- **Reproduction:** the tester's scripts passed in one run each.
