# Padding bursts add up after a dip of a shared link (T18-2)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After 2 s at 0.5 Mbit/s, a delay spike froze 16 viewers behind a deep buffer for 3 s.
- **Cause:** Every stream has a large share during the dip, and the [fix of T15-1](padding-on-shared-link.md) remembers that.
- **Fix:** A stream remembers the rate that it had while its share was large, and that rate must be 30% of the current capacity. The peak rate alone
  would let every stream send a burst after a lasting fall of the capacity. The tester's script passed 3 of 3 runs, with the control's freezes of 1.2 to 1.3 s.
- **Cost and limits:** None measured: `downloads` and `download_near_deadline` have the same results on seeds 5001 to 5020.
- **Test:** `AShareDuringADipOfTheCapacityCausesNoBurst` failed without the fix.
