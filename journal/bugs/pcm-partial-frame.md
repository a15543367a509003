# A cut PCM writer turned the sound into noise

CLIENT-8; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** After a writer ended within a sample, every later writer's sound was full-scale noise.
- **Cause.** The source kept the partial frame, and could not see a writer end.
- **Fix.** `PcmFrameReader` learns of each close through inotify, and drops the partial frame. An end of file would be missed when
  the next writer opens the pipe at once. If a feed pauses within a sample and its descriptor stays open, the reader compares both
  alignments of what follows, and takes the one that is not noise.
- **Cost and limits.** The bytes pending at such a close are dropped, 20 ms for a real-time writer. On a descriptor that stays
  open, a cut between a frame's two samples swaps the channels: those bytes equal a valid feed's, so no fix is possible.
- **Test.** `PcmPipeTest.WriterThatEndsWithinAFrameDoesNotShiftTheNextOne` and
  `FeedThatIsCutWithinASampleMayResumeOrRestartOnTheSameDescriptor`. The tester's script passes.
- **Expected failure.** `FeedThatIsCutBetweenTwoSamplesAndRestartsKeepsItsChannels`.
