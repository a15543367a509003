# LIVE-9: suspended viewers of a multi-seat ticket were evicted

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** A relay for 4 admitted 20.
- **Cause:** Expired sessions were keyed by ticket alone.
- **Fix:** A ticket keeps one for each viewer, up to its free seats.
- **Cost and limits:** Known W7, an empty relay that answers `Full`, stays open and now also covers shared tickets: a relay cannot
  tell a suspended viewer from one that has gone, and releasing its capacity causes these evictions.
- **Tests:** `ExpiredSessionTest`. The script passes.
