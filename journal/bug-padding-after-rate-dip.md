# Padding bursts add up after a dip of a shared link (T18-2, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After 2 s at 0.5 Mbit/s, a delay spike froze 16 viewers behind a deep buffer for 3 s.
- **Cause:** Every stream has a large share during the dip, and the [fix of T15-1](bug-padding-on-shared-link.md) remembers that.
- **Fix:** None attempted yet. It should remember the rate instead.
- **Cost and limits:** None.
- **Test:** `AShareDuringADipOfTheCapacityCausesNoBurst` is an expected failure.
