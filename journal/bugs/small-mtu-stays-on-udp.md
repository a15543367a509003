# LIVE-12: a viewer stayed on UDP where only long datagrams were dropped

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** 4 to 8 fps without detail.
- **Cause:** The fallback needed 800 ms without any frame, and small base layers kept arriving.
- **Fix:** `PacketSizeMonitor` notices 1.5 s and 16 blocks of which only the short last fragment arrives. The viewer then prefers
  WebSocket.
- **Cost and limits:** A queue that drops every long packet for that long also moves a viewer to WebSocket for 5 minutes.
- **Tests:** `LeavesUdpThatCarriesOnlySmallBaseLayers`, which failed before the fix. There is no script.
