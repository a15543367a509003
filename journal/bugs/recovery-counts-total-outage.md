# T11: the recovery metric counted a pause of all relays

- **Found by:** The scenario sweep, seeds 1066 and 5480
- **Symptom:** An address change 116 or 254 ms before all relays paused for 33 s had a recovery of 33 s.
- **Cause:** The check was wrong, not the product. An outage of a whole role was excused only if it had begun by the time of the fault.
  Media follows a new address one round trip after the viewer's next packet, so a freeze can begin just before the outage.
- **Fix:** Such an outage suspends the recovery. The times before and after it are added, and must together stay within 2 s.
  Another developer (a model) reviewed the change.
- **Tests:** `RecoveryAddsTheTimeBeforeAndAfterALaterOutageOfAWholeRole`, `sweep_1066`, `sweep_5480`.
