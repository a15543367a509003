# A distant viewer's base layer waited for detail

- **Found by:** The gate, with generated seed 771619.
- **Symptom:** A viewer with a round trip of about 290 ms to the stage received 2.6 Mbit/s, and displayed 8 fps.
- **Cause:** Its frames had 16 to 44 ms to spare. They left as one block, so the base layer waited behind other viewers' detail in an egress at 92% of its capacity.
- **Fix:** With under 70 ms to spare, the base layer is a block of its own, and leaves first.
- **Cost and limits:** A relay sends two blocks a frame to such viewers, which takes more CPU time. The seed still fails, with 13.5 fps.
- **Tests:** `ABaseLayerWaitsForItsDetailOnlyIfItHasTimeToSpare` shows the fix. That seed is an expected failure in `KnownSeeds`.
