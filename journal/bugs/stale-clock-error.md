# A new reference kept its clock error for good

One of the two causes of LIVE-7, found by an independent tester (a model) of the live path.

**Symptom.** The reference encoder had a round trip of 600 ms or more, and no viewer displayed anything. 40 s after it was killed, that had not ended.

**Cause.** Only a sample or a step rewrote `queuing_error`. The encoder that became the reference had no source, so it kept its last value and passed it to every node.

**Fix.** An encoder that has had no sample for 2.1 s clears the error: the response timeout, and one poll in which another source can answer.
A first attempt waited 3.2 s, and left a gap of 2.5 s in the tester's `live_7_stale_clock_error.py`, which breaks P3.

**Cost.** An encoder that is only cut off from the nodes above it also clears its error, although rigs may still follow them.

**Test.** `TimebaseTest.NewReferenceDropsTheErrorOfItsFormerSource`. Its first version had drifting clocks and passed without the fix.
Without drift it fails, at 104 ms. The script passes, with a longest gap of 0.8 s after the crash; its `--no-restart` variant was not run.

**Superseded.** Clearing the error was unsafe for P2, and nodes still inherited the error of a slow reference that lived.
The timebase now carries no error, and that test is gone: see [one-way-delay](one-way-delay.md).
