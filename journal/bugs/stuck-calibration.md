# Calibration stopped for good, or ran away

CLIENT-9 and CLIENT-11; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** A camera that started dark was never calibrated again. A camera that was turned and put back stayed misaligned,
  even through restarts. Also found while fixing it: the turned camera's healthy neighbor was at times left out and moved.
- **Cause.** The calibrator proposed a gain that the rig rejects, and that proposal blocked all later ones. A gain that saturated
  the whole image left no usable color to correct it. At a large pose error, false matches led the correction anywhere, and
  nothing led it back. Each frame judged the neighbor against the turned camera again.
- **Fix.** Proposals are clamped to what a rig accepts. Colors that a rig's own gain has pushed out of range count. A search that
  makes no progress for four frames starts anew, in turn from the last aligned correction and from none. A misaligned rig is no
  reference for the others.
- **Cost and limits.** None known.
- **Test.** `RigCalibratorTest.FollowsACameraThroughAGrossExposureError`, `LowersAGainThatSaturatesTheWholeImage`,
  `RecoversFromACorrectionThatHasRunAway` and `OnlyATurnedCameraIsMisalignedAndOnlyUntilItIsPutBackSlow`. Both scripts pass.
  CLIENT-11's is intermittent: 6 of 6 rounds passed, while the build before failed its first.

## Two rigs after one was put back

A lead of an independent tester (a model): with only two rigs, the performer was 24 mm off 10 s after a turned camera was put back. Neither
is a majority, so both had moved. The error does not last: in 5 of 6 runs it was 21 to 23 mm after 10 s, and in all it was under 8 mm after 20 s,
against 5 to 6 mm before the turn.
