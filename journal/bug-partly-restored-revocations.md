# A new relay plays revoked tickets while etcd is being restored (RESTORE-1, open)

- **Found by:** An independent tester (a model) of the promises saw it once, on overloaded cores. A model reproduced it.
- **Symptom:** With 19,902 revocations, etcd and the disks of all relays and encoders were erased together. A revoked ticket played for about 10 s, and
  was then denied. With 20 s between the two losses, none played in two runs.
- **Cause:** A control node writes a returned copy in batches, and serves what etcd has so far. A relay that reaches a control node asks no peer.
- **Fix:** None attempted yet. Control nodes would have to serve the pending ids without nodes taking them as stored. Until the first copy
  arrives, a rebuilt etcd cannot be told from a new one.
- **Test:** `ARelayWithAnEmptyDiskGetsEveryRevocationDuringARestore` is an expected failure.
