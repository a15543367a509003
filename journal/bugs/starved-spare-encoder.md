# A starved spare encoder never lowered its effort

- **Found by:** A developer (a model) who varied the CPU limit of generated seed 8317. Its outage had been attributed to capacity alone.
- **Symptom:** A spare encoder that started a stage with 0.05 cores gave viewers no frame for as long as the limit lasted. That is enough for 23 fps.
- **Cause:** `EffortController` forgot a frame after 400 ms in the pipeline. When every frame took that long, it had no sample, and stayed at full effort.
  Only the simulator has shown it; a real process may also see a delay in its sockets.
- **Fix:** If such base layers keep finishing for 120 ms, the effort falls to the fewest samples.
- **Cost:** After such an overload, the return to full detail takes about 2 s.
- **Test:** `scenarios/regression/starved_spare.toml`: no recovery before, and 1.4 s after.

## A first frame that takes a second

That fix waited for two base layers to finish, and a third was queued by then. On a spare with 0.01 cores, each took 0.9 s. The effort now also falls once frames have started for 500 ms without any layer.

| Generated seed | Recovery before, ms | After |
|---|---|---|
| 8275; 8317; 1799600957 | 3,037; 3,147; 3,570 | 926; 1,351; 1,673. All required criteria hold |
| 940163 | 3,351 | 3,409: the picture returns after 1.5 s, at 6 fps until the fault ends |
| 1799600232 | 4,433 | 8,301: the spare's first timely frame comes after 1.6 s, but its limit is 8 fps, so gaps of over 183 ms recur until the fault ends |

The last two lack the CPU for 15 fps at any effort, like the standby of seed 1799600917. Starting every spare with the fewest samples was not built: it would cost each healthy failover its first frames' detail.
