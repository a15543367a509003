# CLIENT-12: a viewer that preferred WebSocket never tried UDP

- **Found by:** An independent tester (a model) of the clients
- **Symptom:** No frame arrived while TCP was blocked and UDP worked.
- **Cause:** The search added the other transport only if it preferred UDP.
- **Fix:** The automatic transport falls back in both directions.
- **Cost and limits:** Two more handshakes in each unanswered step.
- **Tests:** `TransportFallbackTest`. The script passes.
