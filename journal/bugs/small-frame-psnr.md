# Some frames missed 38 dB

FILE-12; found by an independent tester (a model) of the codec and files.

- **Symptom.** Frames of up to a few hundred points had as little as 34.4 dB. The test for the fix found that a checkerboard
  misses it too.
- **Cause.** The quantizer bounds only the expected error, with a fixed allowance on each level. Few or equal coefficients do not
  average out.
- **Fix.** `VerifiedFrameEncoder` decodes each frame of a file, and encodes it again with finer steps until it has 38 dB.
- **Cost and limits.** Encoding 10 frames of 490,000 points took 1.9 s of CPU instead of 1.1 s, for a file of the same size. A
  repeated frame is a key frame. Live streams, which have no such promise, are not checked.
- **Test.** `VxcConversionTest.EveryFrameHas38DecibelsAtTheDefaultQuality`. The tester's script passes.
