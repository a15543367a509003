# Map coordinates were rounded or lost their offset

FILE-6, FILE-7 and the stray point of FILE-15; found by an independent tester (a model) of the codec and files.

- **Symptom.** ASCII `float` coordinates were rounded to half a meter. Encoding decoded frames again moved them by 5,423 km. A
  point at the origin gave a message about floats. Also found while fixing it: map coordinates encoded into a pipe gave a corrupt
  file.
- **Cause.** The rounding error was not measured for `float`, and the offset comment was not parsed. The offset was a second
  attempt: the first one's error was reported, and a pipe kept its output.
- **Fix.** The error is measured for every type. Each frame's stated offset is applied relative to the sequence's. The offset is
  chosen before any frame is written, and errors are in the file's coordinates.
- **Cost and limits.** With `--voxel-size`, input that floats may round is read once more.
- **Test.** `PlySequenceTest.MapCoordinatesDeclaredAsFloatKeepTheDigitsOfTheText`, `StatedOffsetsSurviveEachGeneration`,
  `PointsAtTheOriginOfMapCoordinatesAreNamedAsStray` and `MapCoordinatesMayBeEncodedIntoAPipe`. Both scripts pass.

## A small object collapsed, and a dummy point set the offset

T4-5; found by an independent tester (a model) of this fix.

- **Symptom.** A 17 cm object in ECEF coordinates became one point. A map sequence whose first frame is one point at the origin was
  refused.
- **Cause.** The rounded floats were integers, which gave voxel size 1, or were all equal, like placeholders. The offset came from
  the first frame with any point.
- **Fix.** Rounded points count as neither integers nor placeholders, and the search for the offset passes over a single point.
- **Test.** `PlySequenceTest.AnObjectSmallerThanTheSpacingOfFloatsKeepsItsPoints` and
  `ADummyPointInTheFirstFrameDoesNotSetTheOffset`.
