# A new relay played revoked tickets while etcd was being restored (RESTORE-1)

- **Found by:** An independent tester (a model) of the promises saw it once, on overloaded cores. A model reproduced it.
- **Symptom:** With 19,902 revocations, etcd and the disks of all relays and encoders were erased together. A revoked ticket played for about 10 s, and
  was then denied. With 20 s between the two losses, none played in two runs.
- **Cause:** A control node wrote a returned copy in 200 transactions, and served what etcd had so far. An archive node first sent its own 200 batches.
  A relay asked only encoders and relays, and no peer if it reached a control node, although a rebuilt etcd cannot be told from a new one.
- **Fix:** A relay with an empty disk also awaits three archive nodes and a rig, whoever else answers. A control node stores a lost list of over 100 ids
  as values of 4,000 ids, and a node sends its signed copy before such batches. Serving pending ids from memory, the earlier plan, would have covered only one control node.
- **Result:** With 19,901 revocations on real processes, the ticket got 152 frames in 6.4 s before the fix, and none after it. If the only copy
  was on an archive node that started later, the denial took 5.9 s before and 0.5 s after. Each is one run.
- **Cost and limits:** A relay's first start takes up to 0.7 s longer if an archive node or that rig is silent, as behind a venue's firewall. etcd has a new key
  prefix, which earlier control nodes ignore; the nodes then return the ids to them as after a rollback. A relay that reaches no node with a copy still
  admits the ticket until one returns it, and an unsigned list of 0.1.0 still returns in batches.
- **Tests:** `ARelayWithAnEmptyDiskGetsEveryRevocationDuringARestore`, the former expected failure, `AnArchiveNodeAloneRestoresALongRevocationListAtOnce`
  and the `AnEmptyDisk...` cases of `RevocationCatchUpTest`.
