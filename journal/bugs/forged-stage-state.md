# A relay or rig could author a stage's state or revocations (S6, S9, and part of S1)

- **Found by:** A design review by a model; they were documented as limits.
- **Symptom:** By reading: any relay's key, and thus a join token, could put a held stage on air or end a show in the whole cluster.
- **Cause:** Nodes adopted the later state, and a starting relay the revocations, from any peer.
- **Fix:** A control node signs each state, and nodes adopt one only from a `SignedStageState` or a `StageProof` with that signature. It is
  sent only while the peer reports an earlier state, so other messages keep their format. From another relay, a starting relay takes
  only signed revocations. It asks each silent peer again, instead of giving up after 0.8 s or one stale answer.
- **Related:** An independent tester (a model) found that two relays that started together took each other's old list, and cancelled the
  encoder's answer. A peer that has not heard from etcd no longer ends the wait (`WaitsForASlowerPeerIfTheFirstHasOnlyItsOwnDisk`).
- **Cost:** A state that travels toward an encoder takes one more round trip. One that a control node of 0.1.0 served travels only through
  etcd. A revocation that etcd has not stored reaches a starting relay only from an encoder.
- **Open:** See [the remaining limits](limits-without-etcd.md).
- **Tests:** `NeitherARelayNorARigCanAuthorAState`, `ALostSignedStateIsSentAgain`, `TakesUnsignedRevocationsOnlyFromAnEncoder`,
  `AsksASilentPeerAgainAlthoughAStaleOneHasAnswered`.
