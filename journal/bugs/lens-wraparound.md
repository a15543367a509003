# A distorted lens folded other objects over the performer

CLIENT-6; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** With k1 = -0.2, an object outside the color camera's view hid half of the performer.
- **Cause.** The lens model was evaluated beyond the angle up to which it is monotonic. The depth lens had the same fault, which
  repeated samples at false positions.
- **Fix.** For each lens, directions beyond the one at which the model leaves the image or turns back have no pixel.
- **Cost and limits.** None known.
- **Test.** `ImageRectifierTest.DropsSamplesThatTheLensModelFoldsBackIntoTheImage` and
  `DoesNotRepeatASampleWhereTheDepthLensModelTurnsBack`. The tester's script passes.
