# A moved camera's background removed the performer's legs

CLIENT-5; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** After a camera was mounted 1 m higher, nothing below 0.46 m was left, and its background was `current`.
- **Cause.** The pose stored with the background was never compared with the image's.
- **Fix.** Each image is compared. Beyond 4 mm the background is `outdated`, and beyond 5 cm it is not applied. A related lead is
  no bug: `incomplete` after a failed `--empty` is how the command learns of the failure, and the previous background stays in
  use.
- **Cost and limits.** Until the next `--empty`, that camera shows fixed equipment inside the volume.
- **Test.** `ImageCorrectorTest`. The tester's script passes.
