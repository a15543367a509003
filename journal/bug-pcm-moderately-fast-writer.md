# A PCM writer at twice real time lost a third of its sound (T8-6)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** About 105 of 160 tones played.
- **Cause:** Any rate up to fourfold counted as real time, so the queue was cut before it could block the writer.
- **Fix:** A growing queue is cut only as far as the writer owes sound.
- **Cost and limits:** A writer that is up to 2% fast still counts as real time.
- **Test:** `PcmPipeTest.WriterAtTwiceRealTimeLosesNothing` failed without the fix. `RealTimeWriterIsCurrentAfterCatchingUpSlowly` covers
  the opposite case.
- **Open (T10-6):** A tester (a model) of this fix found that a pause of 150 ms stops the growth for one window, so the queue is cut.
  `ModeratelyFastWriterThatPausesLosesNothing` is an expected failure.
