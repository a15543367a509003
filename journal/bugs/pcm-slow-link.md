# A PCM feed that slowed down stayed seconds late (T8-2)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** After 12 s at half its rate, the sound stayed 6 s behind the picture.
- **Cause:** Only a complete stall made room for a backlog. Otherwise the backlog filled the queue, which marks a fast writer.
- **Fix:** Every underrun makes room, until 10 s pass without an underrun or a cut.
- **Cost and limits:** The backlog plays for about a second before it is cut.
- **Test:** `PcmPipeTest.RealTimeWriterIsCurrentAfterASlowLink` failed without the fix.
