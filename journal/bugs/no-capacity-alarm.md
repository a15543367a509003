# No alarm while every viewer was refused

OPERATOR-24. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** `NoSpareCapacity` did not fire.
- **Cause:** It tested 0 < 0.05 * 0.
- **Fix:** It also fires if ready relays have room for nobody.
- **Test:** `Alarms.RelaysWithoutViewersOrCapacityRaiseNoSpareCapacity`.
- **Reproduction:** the tester's scripts passed in one run each.
