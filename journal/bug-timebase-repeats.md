# Two quick restarts stepped the timebase back

ARCHIVE-8, found by an independent tester (a model) of the archive.

**Symptom.** All nodes restarted, then crashed and restarted within 5 s. The time stepped back, and 332 of 448 frames were reported as archived.

**Cause.** A timebase starts at the persisted time, but `RoleHost` first rewrote `timebase.json` 5 s later, so the next run started at the same time.

**Fix.** The file is written by the progress of the cluster time instead of by a fixed timer: `RoleHost` checks `Timebase::is_persist_due` every 50 ms.
That covers large forward steps too. The cost is that timer.

**What remains.** No frame waits for the disk. If every node crashes before its first write ends, the next run repeats those 50 ms plus the duration of the write.

**Test.** `TimebaseTest.PersistIsDueAsSoonAsTheClockStartsFromThePersistedTime` checks the rule. It calls the new function, so it was not run against the old code,
and it does not cover the call in `RoleHost`. The tester's `timebase_repeats.py` does; it failed 3 of 4 runs before, and passed its one run after the fix.
