# An estimated `live` erased a later hold from a peer

- **Found by:** A reader (a model) of [the fix of T22-3](bug-unsaved-peer-hold.md), as a lead. The developer (a model) reproduced it.
- **Symptom:** `stage live` and then `stage hold` ran while no node had the cluster time. A relay that read only the first from etcd, and got the hold
  from a peer, was live again after a restart without etcd.
- **Cause:** `supersedes_peer_state` compared the wall time of the `live` with the hold's estimated time, which is only a lower bound.
  A control node whose clock was ahead had the same effect on an exact hold.
- **Fix:** A node saves the command version of its record with the peer's state. Only a higher version supersedes that state by its wall time.
- **Cost and limits:** An old hold that a node passes on before a rebuilt etcd answers already won in the running nodes. It now also outlasts their
  restart, and reaches etcd. `stage live` ends it.
- **Test:** `AHoldFromAPeerOutlastsAnEstimatedLiveStateThatTheNodeAlreadyHad` failed without the fix.
