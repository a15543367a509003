# A control node's key could delete spooled and archived seconds (S7)

- **Found by:** A model's design review.
- **Symptom:** In tests on the state machines, a forged request emptied a spool, and a forged tombstone removed a show from every disk.
- **Cause:** Control nodes serve the manifest and forward the calls to outbound-only encoders, and both were trusted. Each path was enough by itself.

| Forgery | Fix | Test |
|---|---|---|
| A forwarded release | Archive nodes sign forwarded requests | `AControlNodesKeyCannotDeleteASpooledSecond` |
| An encoder's answer: nothing is spooled, or other media | The encoder signs the answer and the request's nonce | `AControlNodeCannotForgeOrReplayAnEncodersAnswer` |
| The claim that a peer runs 0.1.0 and cannot sign | Nodes learn that on their DTLS signaling connection | `APeerCountsAsUnsignedOnlyUntilItsFirstSigningNotice` |
| A tombstone | It is saved, removes files or releases spools only with an archive node's signature | `SignedDeletionTest`, `AForgedTombstoneReleasesNoSecond` |
| A reported entry | A release needs an archive node's commit request or commit record | `AForgedReportReleasesNoSecond`, `AReportWithoutACommitRecordReleasesNoSecond` |

- **Rejected:** Deletions that the operator signs. Those of 0.1.0 have no signature, and certificates expire. An archive node has the operator's
  request over TLS, keeps it on its disk, and can sign it again at any time.
- **Cost:** Two signatures and two verifications for each forwarded call. Calls between an upgraded node and one of 0.1.0 start 2 s after their first
  signaling connection. A holder that misses a commit request leaves the release to the others.
- **Limits:** The key can still hide shows until etcd is rebuilt, and stop or degrade later recording through the membership. A deletion of 0.1.0 that
  survives on no archive disk only hides its show: a control node can produce the same bytes. No test forges these messages against real processes.
