# ACCESS-7, PAGE-2: stage switches evaded the seat limit

- **Found by:** An independent tester (a model) of access control, and one of the pages
- **Symptom:** Six viewers played on one seat. A displaced tab played again at each switch.
- **Cause:** An eviction matched a reservation id, which each request replaces. A switch cleared the client's final refusal.
- **Fix:** A displacement matches the ticket and viewer id. A switch does not clear `ticket_in_use` or `ticket_revoked`.
- **Cost and limits:** None known.
- **Tests:** `RepeatedRequestsDoNotEvadeTheSeatLimit`, `DisplacedViewerStaysDeniedAfterAStageSwitch`. The script passes.
