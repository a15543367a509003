# ACCESS-11, PAGE-1: a reload changed the stage and ejected the viewer

- **Found by:** An independent tester (a model) of access control, and one of the pages
- **Symptom:** With an expired ticket, a reload asked for a stage that the ticket no longer covered.
- **Cause:** The page stored the user's choice, not the admitted stage. The relay's default stage ignored the expiry.
- **Fix:** The page stores the stage that the client reports, and shows why a switch was refused. The default stage is one that
  the grant covers.
- **Cost and limits:** None known.
- **Tests:** `DefaultStageIsOneThatTheExpiredTicketStillCovers` covers the relay. The page's part has no test of its own.
