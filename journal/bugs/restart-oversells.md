# A restart of all relays oversold a show (T19-5)

- **Found by:** An independent tester (a model) of the live core.
- **Symptom:** In 5 of 21 restarts, waiting viewers were admitted to a sold-out show, but only in a cluster with a second stage.
- **Cause:** A relay took the admission sum of its first stage. Without viewers, that sum is refreshed once a second on each hop, so it could predate the viewers' return.
- **Fix:** A relay takes the sum with the most reserve in use.
- **Limits:** The sums still count the crashed processes' last figures for a few seconds, which understates the reserve's share if the show sold out just before the crash.
- **Test:** `AnUnwatchedStageHidesNoUsedReserveAfterARestartOfAllRelays`.
