# A hold that came from a peer did not outlast a restart

- **Found by:** An independent tester (a model) of the stage history, by reading. The developer (a model) reproduced it.
- **Symptom:** The venue could not reach etcd, and learned a confirmed hold from a relay. After a restart without etcd and without that relay,
  the audience got 147 frames in 5 s.
- **Cause:** A node saved only what it had read from etcd.
- **Fix:** Encoders and relays save an off-air state that is later than their record, with its signature, in `peer_states`. They check for one
  every 100 ms, and whenever they report their status. It follows the rules for a cached record, and a later state removes it. It is not merged
  into the record, since it lacks the changes before it and does not say whether its time is exact.
- **Regression (T22-3):** A tester (a model) of this fix found that such a hold undid a later `stage live` on a rebuilt etcd, whose estimated
  time preceded it. The hold now yields to a [command version](command-order.md) above its time. It still wins if the cluster time led the
  wall clock by more than its age, or if the node passes it on before etcd answers. Test: `AHoldFromAPeerYieldsOnlyToALaterEstimatedLiveState`.
- **Open:** Such a hold [is not restored to a rebuilt etcd](peer-hold-not-restored.md), and the fix of T22-3 [can erase a later hold](later-peer-hold-erased.md).
- **Cost:** One more write of the state files if a hold arrives over the backbone first.
- **Tests:** `AHoldFromAPeerSurvivesARestartWithoutTheStore`, `AHoldFromAPeerOutlastsADamagedMembershipFile`.
