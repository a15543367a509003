# Four kinds of file were misread, and killed writers left files

FILE-15 and a lead; found by an independent tester (a model) of the codec and files. They had no scripts; each was reproduced by
its test.

- **Symptom.** A changed .vxc version byte was not noticed. A padded JPEG file was refused. `1.1.ply` came before `1.033333.ply`.
  RGB-D times in nanoseconds froze the picture. A killed `encode` left `.voxcast-*.tmp`.
- **Cause.** No checksum covers the version. TurboJPEG reports only that there was a warning, and the first one. Every run of
  digits was an integer. Times were always seconds. The temporary file had a name from the start.
- **Fix.** A version 1 file must not hold version 2 frames. JPEG goes through libjpeg, which names each warning, so missing data
  is still refused. The other names in a directory show whether digits are a fraction, or it is refused. The unit follows from the
  frame interval, and gaps or lists on different clocks are refused. .vxc and PLY output use `O_TMPFILE`, and a starting node
  removes the temporary files in its data directory.
- **Cost and limits.** Changing version 1 to 2 cannot be detected: released exports of old archives have exactly those bytes, and
  decode to the same points. A command that is killed while it replaces a small file, such as a certificate, can still leave the
  temporary one.
- **Test.** `VxcFileTest.RefusesAVersionThatCannotHoldItsFrames` and `UnfinishedFileHasNoNameThatAKilledWriterWouldLeave`,
  `FileTest.RemovesOnlyTheTemporaryFileOfAnUnfinishedWriter`, `ColorImageTest.IgnoresPaddingInAJpegButNotMissingData`,
  `PlySequenceTest.DigitsAfterAPointAreAFractionOrAnIndexAsTheOtherNamesShow`, `RgbdSequenceTest`.

## Frames were reordered, and sparse color lists misread

T4-5a and T4-4b; found by an independent tester (a model) of this fix.

- **Symptom.** `1.1, 1.3, ... 1.23` and `take1.10_0.3` were reordered without a message. A color image every 10 s was refused or
  paired with the wrong depth images.
- **Cause.** Bare numbers were taken for times without evidence, and one kind of suffix applied to all numbers of a name. Each
  RGB-D list's unit was inferred alone.
- **Fix.** Each number of a name has its own kind, which its padding or its even spacing must show; otherwise a directory whose
  order depends on it is refused. `rgb.txt` takes the unit of `depth.txt` if the time ranges then agree better.
- **Cost and limits.** A few unevenly spaced times of differing lengths, none with a zero after the point, are refused.
- **Test.** `PlySequenceTest.EachNumberOfANameHasItsOwnKindOfSuffix`, `EvenlySpacedSuffixesAreIndexes` and
  `BareNumbersInAnAmbiguousOrderAreRefused`; `RgbdSequenceTest.SparseColorImagesHaveTheUnitOfTheDepthImages`.
