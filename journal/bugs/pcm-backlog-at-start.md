# A PCM feed stayed late after its rig restarted (T10-2)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** A feed over TCP, whose forwarder kept the pipe open, stayed 5 s behind after an outage of 5 s.
- **Cause:** A new process cannot know what a writer owes. The [fix of T8-6](pcm-moderately-fast-writer.md) let a backlog at twice real
  time fill the queue, which marks a fast writer.
- **Fix:** Such a writer is not blocked for up to 120 s of sound, and its backlog is cut once it returns to real time. Nor is a
  writer of any speed that kept the pipe open while the rig was down (`RealTimeWriterThatOutlastsTheSourceIsCurrent`, which failed before).
- **Cost and limits:** A file's writer that kept the pipe open is read two minutes ahead, and plays that long after it is killed.
  Still open if a writer opens the pipe again, and delivers over 2 s at over four times real time. It then looks like a file until it
  has been read, and reading every fast writer that far ahead would play it for minutes after it is killed.
- **Test:** `PcmPipeTest.RealTimeWriterIsCurrentAfterAnInitialBacklogAtTwiceItsRate` failed without the fix.
  `RealTimeWriterIsCurrentAfterAnInitialBurst` is an expected failure.
- **Also open (T26-8):** A tester (a model) found the same delay if the open pipe is empty when the rig starts, or the writer catches up at 3.3 to 3.5
  times real time.
