# A stage command while no node ran split a show (ARCHIVE-26)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** The end of a recorded show moved into the next one.
- **Cause:** Without a node to ask, the command was dated 1 µs after the previous change, which is before the recording.
- **Fix:** Encoders report the cluster time to etcd every second, and the command uses that. A wall clock was rejected: it is behind the
  cluster time after a quick restart, and running nodes ignore a hold that is dated in the future.
- **Related:** A later tester (a model) found that exports then had the wrong frames, that `up` dated the removal of a stage in the same way, and
  that such a hold lost to the `live` that an encoder restored to a rebuilt etcd. `up` now ends the stage first. An off-air state with an estimated
  time outranks a restored one (`AHoldWithoutAClusterTimeOutranksTheRestoredState`).
- **Cost:** One request a second from each encoder. If etcd was down or lost since the last capture, the time is still too early.
- **Tests:** `TheClusterTimeFollowsTheEncodersReportsAndStopsAfterTheLast`, `test_a_command_while_no_node_runs_takes_effect_after_the_last_capture`.
- **Expected failure:** `TheEstimatedTimeFollowsTheLastCaptureAfterAnOutageOrLossOfTheStore`.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
