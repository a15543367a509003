# Map coordinates were rounded or lost their offset

FILE-6, FILE-7 and the stray point of FILE-15; found by an independent tester (a model) of the codec and files.

- **Symptom.** ASCII `float` coordinates were rounded to half a meter. Encoding decoded frames again moved them by 5,423 km. A
  point at the origin gave a message about floats.
- **Cause.** The rounding error was not measured for `float`, the offset comment was not parsed, and the first attempt's error was
  reported in place of the centered attempt's.
- **Fix.** The error is measured for every type. Each frame's stated offset is applied relative to the sequence's. A first frame
  far from the origin is centered even if floats hold it. The last attempt's error is reported, in the file's coordinates.
- **Cost and limits.** An `encode` that fails for another reason may run twice.
- **Test.** `PlySequenceTest.MapCoordinatesDeclaredAsFloatKeepTheDigitsOfTheText`, `StatedOffsetsSurviveEachGeneration` and
  `PointsAtTheOriginOfMapCoordinatesAreNamedAsStray`. Both scripts pass.
