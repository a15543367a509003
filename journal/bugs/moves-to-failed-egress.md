# Viewers kept moving to a relay whose egress had failed

- **Found by:** Generated scenarios, seeds 1100 and 30508
- **Symptom:** For as long as one relay had 2% of its egress, viewers of the healthy ones froze for up to 900 ms, again and again.
- **Cause:** The failed relay was soon empty, so it reported the lightest load. It carried a trial's base layer, and stalled under all
  layers just after the viewer had given up its old relay. New viewers that it admitted had no standby for up to 10 s, and its few frames
  kept them from searching.
- **Fix:** After a move from a relay that still delivers, that relay stays a trial for 1 s. A viewer that has to return avoids the other for
  10 s. A stall of 100 ms ends the deferral of standbys. A relay that remembers its bottleneck was rejected: without viewers, it cannot
  learn that the fault has ended.
- **Cost:** Each such move takes the base layer, audio and a reservation twice for one more second. Viewers still try the failed relay,
  and lose detail when they do.
- **Test:** `scenarios/regression/moves_to_failed_egress.toml` failed on 16 of 16 seeds before, 10 of them on P3 or P5, and on none after.
  Bad seconds fell from 10.6% to 1.7%.
- **A later cause (seed 30508):** A viewer 140 ms away stayed for 2.1 s on a relay that delivered half of its frames. Each of those frames ended the stall, and with it the trial, before
  the trial's request had been answered. A trial now lasts until that answer is overdue: 0.7 s. A first guess, the delay of trials on base-only relays, changed nothing.
