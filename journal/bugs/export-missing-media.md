# An export hid missing pictures, and shifted the sound

Known W6, from the documents; and a lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** A show whose cameras failed while its sound went on exported with no gap and, at its end, no missing frame. With
  `--allow-gaps`, a .wav file was shorter by each gap, so later sound came early.
- **Cause.** Any reported second counted as recorded. The .wav writer visited only reported seconds.
- **Fix.** Two or more seconds without a frame are a gap of a .vxc or PLY export. A gap becomes silence in a .wav file.
- **Shorter losses.** Up to two seconds without a frame still exited 0. Missing layers and sound, and frames missing at the end of the selection or
  show or before a hold, were not even counted.
- **Second fix.** `MediaLossCounter` counts all of these for `export` and `verify`. It reads the adjacent seconds and the stage's history. An export fails
  if half of the frames of any one second are missing, which is the frame rate below which P5 counts as broken.
- **Next to a gap (T13-3).** A tester (a model) of that fix found that a selection next to a gap still hid its loss. The show's limits now bound it
  (`ALossNextToAGapOutsideTheSelectionCounts`). Sound that is missing there is still not counted.
- **Rejected.** Failing on every missing frame. A busy encoder drops single frames, so `--allow-gaps` would become a habit that hides real gaps.
  Taking the frame rate from the stage's settings: they have no history, and a camera may be slower than its stage.
- **Result.** On real processes, 12 of 12 healthy shows exported. After a pause of both encoders for 1.2 s, 6 of 6 exports failed; before, none did.
- **Cost.** Two more segment reads. A show whose rigs stop 0.5 s before `stage ended` needs `--allow-gaps`.
- **Tests.** `ArchiveReaderTest.SoundWithoutFramesIsAGapOfThePicturesOnly`, `AGapBecomesSilenceInAWavFile`,
  `AnExportFailsIfASecondLacksFrames`, `SmallLossesAreCountedAndDoNotFailAnExport`, `ALossAtTheEndOfTheSelectionCounts`,
  `ALossBeforeTheEndOfTheShowCounts`, `OnlyTheOnAirPartOfALossCounts`.
