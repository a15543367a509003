# An estimated `live` erased a later hold from a peer (T22-3)

- **Found by:** A reader (a model) of [the fix of T22-3](unsaved-peer-hold.md), as a lead. The developer (a model) reproduced it.
- **Symptom:** `stage live` and then `stage hold` ran while no node had the cluster time. A relay that read only the first from etcd, and got the hold
  from a peer, was live again after a restart without etcd.
- **Cause:** `supersedes_peer_state` compared the wall time of the `live` with the hold's estimated time, which is only a lower bound.
  A control node whose clock was ahead had the same effect on an exact hold.
- **Failed attempt:** A node saved the command version of its record with the peer's state, and only a higher version superseded that state.
  The order in which a node receives two states is not that of their commands, so [an old state outlasted a later command](peer-state-erases-command.md).
  The comparison was removed.
- **Test:** `AHoldFromAPeerOutlastsAnEstimatedLiveStateThatTheNodeAlreadyHad` is an expected failure.

**Since then,** [stage commands](../stage-commands.md) have replaced this code, and closed the rest of this bug.
