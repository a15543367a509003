# A power loss cost an encoder 2.5 s

Known L2; found in design reviews of the spool.

- **Symptom.** With the archive down, the newest seconds existed only in memory and in an unsynced log.
- **Cause.** Only a second that was 0.8 s overdue was synced.
- **Fix.** The logs are synced every 100 ms. Appends do not wait for a sync, so a slow disk does not widen the loss at a crash.
  Syncing only during an outage would miss its first 2 s, before any second is overdue.
- **Cost.** Each encoder writes twice the archive's rate to its disk in every show. Frames since the last sync can still be lost.
- **Test.** `SpoolTest.APowerLossOfEveryMachineCostsOnlyTheNewestFrame`, on a modeled disk. No real power loss was tried.
