# Invalid pixels shrank a recording

FILE-13; found by an independent tester (a model) of the codec and files.

- **Symptom.** A recording in meters with over 95% of its points at (0, 0, 0) was 0.01 m tall.
- **Cause.** Each copy of the origin counted as an integer point, and toward the bounds.
- **Fix.** Many points at any one position are stray points, so they affect neither the unit, the bounds, the offset nor
  `encode`'s voxel size.
- **Cost and limits.** None known.
- **Test.** `ImageSourceTest.PlaceholdersOfInvalidPixelsAffectNeitherUnitNorSize`. The tester's script passes.
