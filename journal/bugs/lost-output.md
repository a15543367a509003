# Commands succeeded although their output was lost (OPERATOR-27)

**Found by** an independent tester (a model) of the operator's tools. With a full disk behind the standard output, `ticket` and
`stage list` exited 0, `status --json` aborted, and `replay follow` and `watch` ran on without output.

**Cause.** Nothing checked `fflush()`, and `fmt::print` throws once the output exceeds the stream's buffer.

**Fix.** Every command ends with `flush_standard_output()`, and the two that print indefinitely stop at the first failure. The exit status is 1.

**Test.** `test_standard_output.py`, which failed without the fix in those three ways.
