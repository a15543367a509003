# A restarted parent relay oversold a show (T38-1)

- **Found by:** An independent tester (a model) of every promise.
- **Symptom:** With one relay dead and a show of six sold out, a parent relay had spare capacity about 2 s after some restarts, and seven or eight viewers played.
- **Cause:** By reading: `ReserveTracker` recorded no sample during its 2 s of startup. A child that returned just then was in no sum, and no earlier sample covered that moment.
- **Fix:** It also samples the cluster's excess during the startup.
- **Cost and limits:** An excess that ends during the startup is withheld for up to 3 s longer. It may make [T38-2](last-seat-unsold.md) more frequent.
- **Test:** `KeepsTheExcessOfASubtreeThatReturnsAsItsStartupEnds` failed without the fix.
  The finder's script oversold in three of five runs before, and in none of 16 restarts with the fix.
