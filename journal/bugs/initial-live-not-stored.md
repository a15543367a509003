# A restored backup undid a confirmed `stage live` (T30-2)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** After a loss of all disks, with `initial_state = "live"`, archive nodes that started late from a backup ended the show. Its export was refused as off air.
- **Cause:** `stage live` stored nothing if all nodes were live, even if that was only the undated initial state, which any dated change outranks.
- **Fix:** `needs_state_change` stores the command if the state has no time.
- **Cost and limits:** The first `stage live` on such a stage withholds the frames in flight, which an export then omits as off air: two with cameras of 100 ms latency, as a tester (a model) of this fix measured (T35-2). Erasing those marks could export a hold that a rebuilt etcd lacks. Without that command, the backup's state still wins, as it must after a hold.
- **Test:** `LiveIsStoredOnceOverAnInitialLiveState` failed without the fix, and so did the script.
