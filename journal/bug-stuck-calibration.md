# Calibration stopped for good, or ran away

CLIENT-9 and CLIENT-11; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** A camera that started dark was never calibrated again. A camera that was turned and put back stayed misaligned,
  even through restarts.
- **Cause.** The calibrator proposed a gain that the rig rejects, and that proposal blocked all later ones. A gain that saturated
  the whole image left no usable color to correct it. At a large pose error, false matches led the correction anywhere, and
  nothing led it back.
- **Fix.** Proposals are clamped to what a rig accepts. Colors that a rig's own gain has pushed out of range count. A search that
  makes no progress for four frames starts anew, in turn from the last aligned correction and from none.
- **Cost and limits.** None known.
- **Test.** `RigCalibratorTest.FollowsACameraThroughAGrossExposureError`, `LowersAGainThatSaturatesTheWholeImage` and
  `RecoversFromACorrectionThatHasRunAway`. `TurnedCameraIsAlignedSoonAfterItIsPutBackSlow` also passed without the fix. Both
  scripts pass, but CLIENT-11's did so in 5 of 9 rounds without the fix.
