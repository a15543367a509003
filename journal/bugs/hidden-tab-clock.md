# A hidden tab showed no frame after two steps of the wall clock (T8-3)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** After a step back and a later step forward, the page said `playing` without a picture.
- **Cause:** The worker took the forward step for sleep. The hidden page read no clock between the steps, so its clock stayed behind.
- **Fix:** Each status carries the worker's offset from the wall clock, and the page adds the sleep that it missed. It never moves back,
  which could make an old frame look fresh.
- **Cost and limits:** Differences under 50 ms stay, as for any sleep.
- **Test:** "plays after steps of the wall clock that only the worker saw" failed without the fix.
