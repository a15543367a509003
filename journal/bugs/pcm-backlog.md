# A stalled PCM writer left the sound seconds late

CLIENT-1; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** After a real-time writer stalled for 6 s, the sound stayed 6 s behind. Also found while fixing it: the last 2 s of
  a fast writer on a named pipe were cut as a backlog.
- **Cause.** A full queue was taken for a writer that is faster than real time, and any other backlog was cut.
- **Fix.** The source tells the two by their rate while they are not blocked. It drops what a real-time writer delivers for the
  time of its stall, and reads ahead by that time, or by the rig's startup time, so that such a writer is never blocked. It cuts
  only a real-time writer's backlog.
- **Cost and limits.** The first cut comes after 1 s, not 0.5 s. The queue may take 23 MB. A killed fast writer plays for another
  2 s.
- **Test.** `PcmPipeTest.RealTimeWriterIsCurrentAfterAStall`, `RealTimeWriterIsCurrentAfterCatchingUpInBursts` and
  `FastWriterIsPlayedFromStartToEnd`. The read-ahead for the startup time has no test. The tester's script passes.

## A second stall

T4-1; found by an independent tester (a model) of this fix.

- **Symptom.** A 6 s stall within 1.5 s of another stall, or of the writer's start, still left the sound 6 s late.
- **Cause.** Each gap reset the writer's classification. The backlog then filled the queue, which marks a fast writer.
- **Fix.** A real-time writer stays one across gaps while its input is paced. After any other gap in a writer's input, the queue
  has room for the gap's length, so the rate can be measured and the backlog cut.
- **Cost and limits.** After a stall in the writer's first second, the backlog plays for up to 1.5 s before it is cut. A fast writer
  that paused is read further ahead by that time, and plays that much longer if it is killed.
- **Test.** `PcmPipeTest.RealTimeWriterIsCurrentAfterTwoStalls` and `RealTimeWriterIsCurrentAfterAStallInItsFirstSecond`.
