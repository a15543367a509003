# An export hid missing pictures, and shifted the sound

Known W6, from the documents; and a lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** A show whose cameras failed while its sound went on exported with no gap and, at its end, no missing frame. With
  `--allow-gaps`, a .wav file was shorter by each gap, so later sound came early.
- **Cause.** Any reported second counted as recorded. The .wav writer visited only reported seconds.
- **Fix.** Two or more seconds without a frame are a gap of a .vxc or PLY export. A gap becomes silence in a .wav file.
- **Still open.** Shorter losses are counted and printed, with exit status 0. An overloaded encoder drops single frames in ordinary shows,
  so failing on them would make `--allow-gaps` a habit that also hides real gaps.
- **Tests.** `ArchiveReaderTest.SoundWithoutFramesIsAGapOfThePicturesOnly`, `AGapBecomesSilenceInAWavFile`. Expected to fail:
  `AnExportFailsIfASecondLacksFrames`.
