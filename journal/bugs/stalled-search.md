# LIVE-2: a stalled viewer closed each further relay before asking it

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** With 10 of 12 relays cut off, a third of the viewers stayed frozen.
- **Cause:** The seventh session tied with the frameless ones and was closed first, and only one relay was tried every 0.8 s.
- **Fix:** A new session is exempt from the limit until its relay has had 500 ms to subscribe. `SourceSearch` opens six at a time.
  Refused sessions no longer displace unasked ones either.
- **Cost and limits:** See [LIVE-1](idle-side-freeze.md). Standbys without a source are probed at most every 100 ms instead of
  25.
- **Tests:** `SourceSearchTest`. live_2_stalled_search.py passes.
