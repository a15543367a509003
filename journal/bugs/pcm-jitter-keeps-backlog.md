# Jitter kept a PCM feed's initial backlog (T18-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** A feed that caught up on 3 s, and then had one late write a second, stayed 3 s behind.
- **Cause:** The [fix of T16-3](pcm-moderately-fast-writer.md) needs four windows without growth of the queue's lowest level, and the
  window after a late write counted as growth.
- **Fix:** Growth is that of each window's highest level, which a late write does not lower. Comparing with the highest level so far was
  rejected, since it would cut a fast writer after a long pause.
- **Cost and limits:** With jitter in every write, the script recovered after 5 s.
- **Test:** `RealTimeWriterWithJitterIsCurrentAfterAnInitialBacklog` failed without the fix.
  `ModeratelyFastWriterLosesNothingInAPauseOfAnyLength` covers the opposite case. The script passes.
