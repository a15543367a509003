# ACCESS-8: viewers lost their standbys 12 hours after admission

- **Found by:** An independent tester (a model) of access control
- **Symptom:** A failover took up to 5 s.
- **Cause:** Standbys rejected the old resume token, and the client sent its ticket only without a primary.
- **Fix:** The client sends the ticket to each relay that rejects the token. That relay treats the same viewer's expired token and
  valid ticket together as an admission. Extending the token's lifetime was rejected, since it would outlast a replaced ticket
  key.
- **Cost and limits:** One round trip for each such session.
- **Tests:** `StandbysGetTheTicketIfTheyRejectTheResumeToken`, `ValidTicketRenewsAnExpiredResumeTokenOnAFullRelay`. The script
  passes.
