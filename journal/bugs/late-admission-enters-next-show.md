# A ticket admitted after the venue stopped entered the next show (T11-2)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** The ticket had expired, and the next show was put on air while no node had the cluster time.
- **Cause:** The previous show's end was then dated by the encoders' last report, which precedes the admission.
- **Fix:** The control node extrapolates that end with its wall clock, as it does the next show's start. The change keeps its early time, by
  which the archive divides shows. A timebase that led the wall clock restarts before the extrapolated time, and new viewers would count as
  earlier ones. So the first report of an encoder, or the next exact change, moves the end back to just before itself.
- **Cost:** That correction adds an entry to the stage's history.
- **Still open:** A rebuilt etcd has no report to extrapolate from, and uses the wall time. That precedes the last admissions if the cluster
  time led it. Moving the end forward at the first report was rejected on reading: if the encoders reach etcd late, it ejects the present
  show's viewers.
- **Tests:** `AShowThatEndsWithoutAClusterTimeEndsAfterEarlierAdmissions`, `AnExactChangeLimitsAnExtrapolatedEndOfTheLastShow`,
  `AnExtrapolatedShowBoundarySplitsNoShow`. `AShowThatEndsInARebuiltStoreEndsAfterAdmissionsThatLeadTheWallClock` is an expected failure.
