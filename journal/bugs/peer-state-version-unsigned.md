# A relay's key could undo a stage command (T32-3)

- **Found by:** An independent tester (a model) of [an attempt at T22-4](peer-hold-not-restored.md). No release had the bug.
- **Symptom:** A request with a relay's certificate, an earlier signed `ended` and a command version of 2^62 undid `stage live` on a rebuilt etcd.
- **Cause:** The store compared the caller's `state_command_version`, which the signature does not cover.
- **Fix and cost:** The route was removed, as for [T32-1](peer-state-erases-command.md).
- **Test:** `ARelayCannotStoreASignedStateWithItsOwnCommandVersion` failed without the fix. It replaces the route's two tests,
  `APeerStateNeedsASignatureAndPutsNoStageOnAir` and `AControlNodeThatRefusesAPeerStateStaysConnected`.
