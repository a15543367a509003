# A relay sent nothing while a long revocation list kept changing (T11-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** A restarted relay without a control node, 120 ms from its encoder, had no frame for up to 22 s.
- **Cause:** The [fix of S1](bug-stale-revocation-list.md) discarded a transfer whenever the list changed.
- **Fix:** A request names its text, and the publisher keeps the last eight that were requested.
- **Cost and limits:** Memory for those texts. Still open: one missed id costs the whole list, about 2 s for 8,000 long ids at that
  distance.
- **Test:** `RevocationTransferTest.ATransferEndsAlthoughTheListKeepsChanging` failed without the fix.
  `OneMissedRevocationOfALongListTakesFewRoundTrips` is an expected failure.
