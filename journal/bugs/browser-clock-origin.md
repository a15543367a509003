# A browser showed nothing after its wall clock stepped back

CLIENT-2, found by an independent tester (a model) of the clients.

**Symptom.** The wall clock stepped back by 1 s between the page's load and `joinShow()`. The state was `playing`, and no frame appeared.

**Cause.** Chromium takes a worker's `timeOrigin` from the wall clock at the worker's start. The worker's clock was thus 1 s behind that of the page, whose gate found every frame too old.

**Fix.** The start command carries the page's offset from the wall clock, and the worker aligns its clock to that. The wall clock's resolution, 1 ms, remains as an error.

**Test.** "a worker's clock follows the page's offset from the wall clock" in `web/tests/clock.spec.ts` checks the alignment, and "plays if the wall clock stepped back…" in `viewer.spec.ts` that the worker applies it. The tester's `player_clock_step.py` steps a real browser's clock.
