# A relay with an old disk played a revoked ticket (S1, part of S9)

- **Found by:** A model's fault test. An independent tester (a model) of the control plane found the case of an outbound-only venue.
- **Symptom:** A relay that missed `ticket revoke`, and restarted without a control node, sent that ticket frames.
- **Causes:** The relay asked its peers only over TCP, which does not reach an outbound-only encoder, and gave up after 0.8 s. A revocation
  that was made while etcd was down had no signature, so other relays could not pass it on. A relay that had started without etcd did not
  save it either.
- **Fix:** The list travels on the media's connection, and a starting relay forwards nothing until it has
  its publisher's. By induction, so has every relay below it. The operator signs each revocation, so any node can carry it to a peer or to etcd.
  A registrar's unsigned report of a revocation no longer counts; it had let any relay's key lock a ticket out of other relays.
- **Rejected:** Refusing joins until the list arrives hides the stage's state from viewers while no encoder runs. Withholding media at the
  publisher blacks out relays of 0.1.0, and adds a round trip to each failover.
- **Limits:** If no node that the relay can reach has the revocation, it sees the same messages as in a run without one. A publisher of
  0.1.0 cannot send the list.
- **Cost:** Without a control node, a relay's first frame waits a round trip, one more for each 32 KiB of a list that differs, or about 2 s behind
  a publisher of 0.1.0.
- **Tests:** `RevocationTransferTest`, `TakesAnOperatorsRevocationFromARelayWithoutEtcd`, `ARelayWritesAnOperatorsRevocationToTheStoreAfterARestart`.

## Behind a publisher of 0.1.0

No complete fix exists. An outbound-only encoder of 0.1.0 accepts no TCP connection, and sends nothing about revocations with its media. A relay that
reaches only that encoder therefore receives the same messages whether or not a ticket was revoked, and must play it in the second case. Relays of
0.1.0 do offer a list, but an unsigned one, with which any relay's key could lock out any ticket.
`ARelayBehindAPublisherOfAnEarlierReleaseSendsARevokedTicketNoFrame` is an expected failure.

## A revoked ticket kept its connection and got the relay list

An independent tester (a model) of access control saw this once. The relay counted the connection as authenticated before it checked the
list. It no longer does, so the connection ends after 5 s (`ARevokedTicketGetsNoDirectoryAndKeepsNoConnection`).
