# `replay verify` ignored damaged commit records (T29-7)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** With a flipped bit in every commit record of two nodes, `verify` reported and repaired nothing. No frame was lost.
- **Cause:** It read only the segments of each node, and `SegmentReplica::read_record` hides a damaged record by summarizing the segment.
- **Fix:** `verify` asks each node that has the segment whether its commit record is damaged, and counts and repairs such a copy like any other.
  A missing record is not counted, since its commit may be in progress. The request makes the node's next sweep write it.
- **Cost:** One more round trip for each segment. A node of 0.1.0 refuses the request, and its records stay unchecked.
- **Test:** `VerifyRepairsDamagedAndMissingCommitRecords`.
