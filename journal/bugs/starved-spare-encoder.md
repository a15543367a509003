# A starved spare encoder never lowered its effort

- **Found by:** A developer (a model) who varied the CPU limit of generated seed 8317. Its outage had been attributed to capacity alone.
- **Symptom:** A spare encoder that started a stage with 0.05 cores gave viewers no frame for as long as the limit lasted. That is enough for 23 fps.
- **Cause:** `EffortController` forgot a frame after 400 ms in the pipeline. When every frame took that long, it had no sample, and stayed at full effort.
  Only the simulator has shown it; a real process may also see a delay in its sockets.
- **Fix:** If such base layers keep finishing for 120 ms, the effort falls to the fewest samples.
- **Cost:** After such an overload, the return to full detail takes about 2 s.
- **Test:** `scenarios/regression/starved_spare.toml`: no recovery before, and 1.4 s after.
