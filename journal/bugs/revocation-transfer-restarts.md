# A relay sent nothing while a long revocation list kept changing (T11-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** A restarted relay without a control node, 120 ms from its encoder, had no frame for up to 22 s.
- **Cause:** The [fix of S1](stale-revocation-list.md) discarded a transfer whenever the list changed.
- **Fix:** A request names its text, and the publisher keeps the last eight that were requested.
- **Second cause:** A signature covers a whole snapshot, so one missed id cost the whole list: 3 s without a frame for 8,000 long ids.
- **Second fix:** The relay first reads the digests of the text's content-defined chunks, and builds the pages that its own copies contain. It
  verifies the signature of the result as before. The tester's script shows one second without a frame, as with a short list.
- **Cost and limits:** Memory for the kept texts, and 2% more bytes for a relay with an empty disk. That relay, or one that missed hundreds of
  revocations, still needs a round trip for each 32 KiB.
- **Tests:** `ATransferEndsAlthoughTheListKeepsChanging`, `OneMissedRevocationOfALongListTakesFewRoundTrips`,
  `ReadsOnlyTheChangedPagesOfALaterSnapshotDespiteLoss`, `ChunkIndex`.
