# Invalid pixels shrank a recording

FILE-13; found by an independent tester (a model) of the codec and files.

- **Symptom.** A recording in meters with over 95% of its points at (0, 0, 0) was 0.01 m tall.
- **Cause.** Each copy of the origin counted as an integer point, and toward the bounds.
- **Fix.** Many points at any one position are stray points, so they affect neither the unit, the bounds, the offset nor
  `encode`'s voxel size.
- **Cost and limits.** None known.
- **Test.** `ImageSourceTest.PlaceholdersOfInvalidPixelsAffectNeitherUnitNorSize`. The tester's script passes.

## A scan far from its placeholders was refused

T4-5b; found by an independent tester (a model) of this fix.

- **Symptom.** `encode` refused a scan 100 m from its (0, 0, 0) placeholders, which 0.1.0 encoded.
- **Cause.** The voxel size that fits the placeholders into the grid merged over 1% of the points, so it was not chosen.
- **Fix.** That size, up to four times the preferred one, may merge up to 5%.
- **Cost and limits.** A single stray point can now cost those 5%. Beyond them, the file is still refused with a `--voxel-size`
  that fits.
- **Test.** `PlySequenceTest.DistantPlaceholdersMayMergeAFewPoints`.
