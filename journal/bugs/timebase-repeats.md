# Two quick restarts stepped the timebase back

ARCHIVE-8, found by an independent tester (a model) of the archive.

**Symptom.** All nodes restarted, then crashed and restarted within 5 s. The time stepped back, and 332 of 448 frames were reported as archived.

**Cause.** A timebase starts at the persisted time, but `RoleHost` first rewrote `timebase.json` 5 s later, so the next run started at the same time.

**Fix.** `Timebase` saves its time through a `TimeStore` as soon as its clock starts or steps, and every 5 s of cluster time. A rig's clock starts only
once that write has ended, so its file covers every timestamp. A first fix had `RoleHost` poll every 50 ms, and left that window and the write uncovered.

**Cost.** A starting rig waits for one write, and for at most 1 s. If its disk stalls for longer and all nodes then crash, times can still repeat:
the alternative is a show that a stalled disk stops.

**Test.** `TimebaseTest.RigsRepeatNoTimeAfterACrashOfAllNodesAtAnyMoment`, and the tester's `timebase_repeats.py`.
