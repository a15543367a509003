# A relay that returns during a partition is found late (T14-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Viewers stayed frozen for 7 s after the only relay with frames returned.
- **Cause:** The search keeps only sessions that answer, and asks the others again at intervals of up to 10 s.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `FindsARelayThatReturnsDuringALongPartition` is an expected failure.
