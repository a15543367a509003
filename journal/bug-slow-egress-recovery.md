# A relay still recovers slowly after a short dip or loss (LIVE-4, T18-3, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** 6 of 13 dips of 1 s left all of a relay's viewers under 20 fps for 5 to 12 s. LIVE-4's own script is intermittent too: on two
  cores it failed 3 of 20 runs, and 14 of 20 on d261dba.
- **Cause:** For the dip, neither condition of the [fast recovery](bug-egress-collapse.md) holds. The script's failures were not traced.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `RestoresTheBaseLayersSoonAfterAShortDipOfTheRate` is an expected failure.
