# A backup of 0.1.0 lost its revocations, and an encoder's key could write any (OPERATOR-4, S6)

- **Found by:** An independent tester (a model) of the operator's tools; S6 by a model's design review.
- **Symptom:** After a backup of 0.1.0 was restored, revoked tickets played. So they did if the certificate that signed a later backup had
  expired. An encoder's key could put a held stage on air, or revoke a ticket, at any time.
- **Cause:** Control nodes took unsigned records from encoders always, and from archive nodes never.
- **Fix:** Each encoder and archive node returns its stages and revocations to a store, and then calls `finish_restore`. That store takes only
  signed records from it afterwards. An encoder keeps the signed snapshots of what a rolled-back store lacks, so it still restores `live`.
  An archive node's record puts no stage on air.
- **No complete fix exists:** A disk of 0.1.0 holds no secret but the node's key, so whoever has the key can send what a node with any such
  disk would send. Until the real node has reached the store, the control nodes must believe either both or neither, and neither loses stored
  data. The same holds for a starting relay that asks an encoder for its list.
- **Cost:** An archive node's key gains that authority until its first start with a store. A backup of 0.1.0 must be in place before then, as the
  restore procedure says; a node that gets one later logs the number of revocations that etcd refused.
- **Tests:** `AnUnsignedBackupRestoresItsRevocations`, `AnUnsignedBackupRestoresItsStagesButPutsNoneOnAir`,
  `ABackupWhoseSignatureIsNoLongerValidRestoresItsRevocations`, `AnEncodersOrArchiveNodesKeyCannotChangeAStageOrRevokeATicket`,
  `ARestartedEncoderRestoresALiveStageAndARevocationAfterARollback`.
