# No picture behind a deep buffer near the base layers' rate (T24-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Ten viewers on a link with 90% of their base layers' rate and a buffer of 1 s had 0 fps. With 100 ms, they had 22.
- **Cause:** `ByteBudget` keeps 85% of the frames, and skips more only above a queue of 400 ms. The queue settles just beyond the deadline.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `ScenarioFiles` has `deep_link_near_capacity` as an expected failure.
