# Pipes hung `encode`, and the first frame decided the color range

FILE-9 and FILE-10; found by an independent tester (a model) of the codec and files.

- **Symptom.** `encode` of a pipe hung or called it empty. After a first frame without colors, dark 16-bit frames flashed white.
- **Cause.** Several passes opened each input again. The scan for the color range skipped pipes, and stopped at the first frame
  without wide colors.
- **Fix.** `InputSpool` copies each pipe to an unnamed file once. `PlySequence` reads every header, and every frame with wide
  colors.
- **Cost and limits.** Pipes take temporary disk space, and encoding starts after the last one ends.
- **Test.** `PlySequenceTest.PipesAreEncodedLikeFiles` and `ColorRangeFollowsFromAllFramesWhateverComesFirst`. Both scripts pass.
