# Jitter keeps a PCM feed's initial backlog (T18-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** A feed that caught up on 3 s, and then had one late write a second, stayed 3 s behind.
- **Cause:** The [fix of T16-3](bug-pcm-moderately-fast-writer.md) needs four windows without growth, and jitter counts as growth. That fix
  stays, since its bug lost sound.
- **Fix:** None attempted yet. Growth should be measured against the highest level so far.
- **Cost and limits:** None.
- **Test:** `RealTimeWriterWithJitterIsCurrentAfterAnInitialBacklog` is an expected failure.
