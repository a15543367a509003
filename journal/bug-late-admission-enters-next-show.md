# A ticket admitted after the venue stopped enters the next show (T11-2, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** The ticket had expired, and the next show was put on air while no node had the cluster time.
- **Cause:** The previous show's end is then dated by the encoders' last report, which precedes the admission.
- **Fix:** None yet. Extrapolating that end was rejected on reading, since the archive divides shows by it.
- **Cost and limits:** None.
- **Test:** `AShowThatEndsWithoutAClusterTimeEndsAfterEarlierAdmissions` is an expected failure.
