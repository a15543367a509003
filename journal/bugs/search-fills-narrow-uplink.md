# Seed 771619: a search for relays filled the viewer's uplink

- **Found by:** Generated scenarios, after the fix of LIVE-1, which made it worse
- **Symptom:** With half of 18 relays cut off, viewers with an uplink of 0.3 Mbit/s froze for up to 11 s.
- **Cause:** Two searches opened six handshakes each, of 1.6 KB. The queue made new sessions suspect, so they were closed and
  opened again, even trials that were about to deliver.
- **Fix:** The searches share their steps, which are at least four round trips apart. While answers are 150 ms late, a step has
  one handshake and probes slow down. A trial that is unanswered or reports frames is not surplus.
- **Cost and limits:** A viewer whose link or relays are congested searches more slowly.
- **Tests:** `scenarios/regression/search_fills_narrow_uplink.toml`, which failed on 6 of 8 seeds before, its own among them.
