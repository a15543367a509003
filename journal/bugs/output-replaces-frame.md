# `encode -o frames/*.ply` destroyed the first frame (FILE-14)

**Found by** an independent tester (a model) of the codec and files.

**Cause.** The shell makes the first frame the output, so it is no longer among the inputs that `encode` protects.

**Fix.** `VxcWriter::create` refuses to replace a non-empty regular file that has neither the extension nor the signature of a
.vxc file. Requiring the extension alone would have broken scripts that use other names or a pipe. No cost.

**Test.** `VxcRoundTripTest.TheOutputNeverReplacesAFileOfAnotherFormat`, which failed before the fix.

**After the fix,** the tester's script passes.
