# A PCM writer at twice real time lost a third of its sound (T8-6)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** About 105 of 160 tones played.
- **Cause:** Any rate up to fourfold counted as real time, so the queue was cut before it could block the writer.
- **Fix:** A growing queue is cut only as far as the writer owes sound.
- **Cost and limits:** A writer that is up to 2% fast still counts as real time.
- **Test:** `PcmPipeTest.WriterAtTwiceRealTimeLosesNothing` failed without the fix. `RealTimeWriterIsCurrentAfterCatchingUpSlowly` covers
  the opposite case.
- **Faults of this fix (T10-6, T16-3):** Two testers (models) found that a pause or the writer's end stops the growth, so the queue was cut: 11 s of
  it after the [fix of T10-2](pcm-backlog-at-start.md). A cut now needs four windows with input and no growth. `ModeratelyFastWriterThatPausesLosesNothing`
  failed before that.
