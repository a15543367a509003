# One machine counted as two nodes

ARCHIVE-2, OPERATOR-1, OPERATOR-10 and known S8; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** A new archive node at a lost node's address answered for both. Nine seconds were reported with one copy and lost
  with that disk. Dead relays stayed `ready` in the same way.
- **Cause.** Callers checked the certificate's role, not its name.
- **Fix.** The HTTP client checks `HttpRequest::server_name` before it sends, as does a control node before it forwards. Subscriptions,
  timebase sources, seat registrars and reverse connections use `Transport::verify_peer_name`. Requests that any control node may
  answer, and listings that any archive node may answer, check only the role. `replay` checks the name wherever it counts answers.
- **Cost.** A caller makes a new handshake for each attempt at the old name, until `node remove`.
- **Tests.** `ArchiveQuorum`, `ArchiveReaderTest.VerifyCountsAMachineAtALostNodesAddressOnce`,
  `ReusedAddressTest`, `HttpTest.RequestForAnotherNodeNeverReachesTheServer` and
  `GatewayTest.DoesNotForwardToAnotherNodeAtTheAddress`. The testers' three scripts pass.
