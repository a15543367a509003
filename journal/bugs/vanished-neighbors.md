# Viewers that vanished from a relay's subnet blocked its socket (T7-3)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** 220 viewers lost their link, and a healthy one froze for up to 2 s.
- **Cause:** The kernel holds datagrams for an unresolved neighbor in the send buffer, which all viewers share.
- **Fix:** While over a quarter of that buffer is in use, a peer that has been silent for three ticks gets no messages. In the script, the
  buffer then peaks at 2 MiB of 8, and the longest gap is 0.09 s.
- **Cost and limits:** On such a relay, a viewer without an uplink loses its media after 2 to 3 s instead of 15.
- **Test:** `SrtpSessionTest.DropsMessagesOnlyToASilentPeerOnACongestedSocket` failed without the fix. Only the script covers the real
  socket, and nothing covers the same call for browsers.
- **T15-2:** A tester (a model) of this fix found that a loss of the relay's carrier flushes the neighbor table, so the buffer fills
  before the third tick. A viewer now counts as silent after 300 ms. In that tester's script the buffer peaks at 3 MiB instead of 8, and 3 of 3 runs
  pass. While the socket is congested, a viewer without an uplink loses its media that soon, and a standby gets only answers.
  `StopsFillingACongestedSocketWithinASecondOfSilence` failed without the fix.
