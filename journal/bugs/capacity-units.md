# LIVE-8: relay restarts oversold a stage with a small cap

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** 18 admitted viewers became 25, and `status` reported room for 6.
- **Cause:** Withheld capacity was counted at the default cap and compared with a count at the stage's cap.
- **Fix:** Loads count viewers of the lowest cap, and are withheld as both viewers and egress. The status counts viewers of the
  highest cap.
- **Cost and limits:** Until a rolling upgrade ends, relays of a cluster with other caps than the default sum different units.
- **Tests:** `RestartedRelayWithholdsTheUsedReserveAtAnyCap`. The script passes.
