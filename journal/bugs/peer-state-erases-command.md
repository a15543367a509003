# An old peer state erased a later stage command (T32-1)

- **Found by:** An independent tester (a model) of [an attempt at T22-4](peer-hold-not-restored.md). No release had the bug.
- **Symptom:** After a loss of etcd, `stage hold` ran before the nodes started. An encoder with an old disk and no control node passed its `rehearsal`
  to a relay. That replaced the hold in etcd, another encoder restored the earlier `live`, and the audience got 115 frames in 4 s.
  In the same way, the previous show's `ended` undid `stage live`.
- **Cause:** A node took any peer's state as later than an estimated command that it had received first, and stored it in etcd as exact.
- **Fix:** The route for peers' states and the comparison of versions were removed.
- **Cost:** T22-4 and [the erased later hold](later-peer-hold-erased.md) are open again. While the old encoder is cut off from etcd,
  running nodes still apply its off-air state, [as before](unsaved-peer-hold.md); the command takes effect once it reaches etcd.
- **Test:** `AnOldStateFromAPeerErasesNoEstimatedCommand` failed without the fix.
