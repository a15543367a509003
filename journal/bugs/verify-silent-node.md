# A node that went silent slowed `verify` and interrupted a rebroadcast

T21-7. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** Each remaining segment took 10 s. A rebroadcast that read from such a node lost 1 s of sound.
- **Cause:** `verify` chose its nodes once. The player queued 4 s, less than the 5 s timeout of a read.
- **Fix:** After a failed read, `verify` probes the node with a request that needs its disk, and excludes it if that fails too. It probes
  all nodes again every 20 s. The player queues 6 s.
- **Cost:** Up to 200 MB more for a broadcast of 300,000 points a frame. Segments count as under-replicated while a holder is excluded.
- **Test:** `ArchiveReaderTest.VerifyStopsReadingFromANodeThatFails`, `SegmentPlayer.QueuesMoreThanTheTimeoutOfARead`.
