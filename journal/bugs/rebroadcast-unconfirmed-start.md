# A cut-off relay failed a rebroadcast and left its stage live

T21-4. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** The command exited 1 with its stage live. A repeat played, but did not end the stage.
- **Cause:** `rebroadcast_show` returned at once if `live` was stored but a node did not confirm it. The repeat took that state for an operator's.
- **Fix:** If the stored state is `live`, the broadcast warns and plays. If the outcome is unknown, it ends the stage before it fails.
- **Cost:** With a cut-off relay, the stage is live without frames for the 6 s of the confirmation.
- **Limit:** A command that is killed between storing `live` and registering its rig still leaves a state that a repeat takes for an operator's.
- **Test:** `ArchiveReaderTest.SlowRebroadcastStartsAndEndsItsStageDespiteAPartitionedRelay`.
