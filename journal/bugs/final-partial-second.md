# A partial second became final

Known L5, found in design reviews of the spool; and a lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** The standby's base layer was reported, and the primary's copy released, if the primary was silent for 10 minutes or
  each read of its spool took over 20 s. Restarted archive nodes did not wait at all for an encoder that had taken the stage over.
- **Cause.** The wait had a timeout, and only assigned or recently heard encoders counted as sources.
- **Fix.** The wait ends with an answer or `node remove`. The timeout of a read doubles up to 160 s. An encoder that has never answered
  may hold any stage. A spool drops a file that stays unreadable for 10 minutes, so that it blocks nothing for good.
- **Cost.** After the loss of an encoder in an archive outage, incomplete seconds are a gap until the operator removes it.
- **Tests.** `SpoolTest.SlowReturnOfThePrimaryLosesNoLayer`, `AReadThatOutlastsTheFirstTimeoutLosesNoLayer`,
  `RestartedArchiveNodesWaitForAnUnassignedEncoder`, `SlowUnreadableFileIsDroppedAfterTenMinutes`.

## A second that the holders recorded from the other encoder

- **Symptom.** Such a second was final after 800 ms. A cut-off encoder then deleted its fuller copy.
- **Cause.** A report released the second in every spool, whatever it held.
- **Why the report cannot wait.** The holders cannot tell a cut-off encoder from a lost one. Waiting would turn the failover's second, and each later
  second with a dropped frame or layer, into a gap for as long as one machine is down. Nor can the report change afterwards (P4).
- **Fix.** A spool is released only if a stored segment contains its recording. Otherwise that recording is committed as a supplement, a segment of a
  derived stage, so that commit, repair, scrub and restore need no second mechanism. `export --include-supplements` merges it in. The default export
  must keep the reported hashes, and says that supplements exist.
- **Cost.** About twice a second's size for each supplement. A spool that missed a release costs a read of the stored segment for each second.
  `broadcast` and `frames` use only the reported frames. Archive nodes of 0.1.0 list supplements as another stage.
- **Result.** With each encoder cut off twice for 8 s, real processes reported 20 of 2,044 frames without fine layers. With two supplements, none lacked any.
- **Tests.** `SupplementTest`, `AnExportWithSupplementsDecodesTheFramesThatArrivedLate`. This former expected failure asserted that the report has every
  layer, and now asserts that of the report and its supplement together, and that the report is unchanged:
  `ACutOffPrimaryLosesNoLayerOfASecondThatTheHoldersRecorded`. The original requirement is the expected failure `TheReportHasTheLayersOfACutOffPrimary`.

## The default export lacked whole frames

- **Symptom.** Supplements hold not only layers. After four partitions of 3 s between the encoders, the default export lacked 27 of 855 frames that a viewer
  had displayed, and 0.98 s of sound, and exited 1.
- **Options.** Making `--include-supplements` the default changes the hashes of reported frames (P4). Adding only what is missing does not.
- **Fix.** Every reader inserts the missing frames, starting with a key form, and the missing audio packets. `follow` polls the manifest for supplements
  every 2 s, since no feed has them. Supplements apply in order, so a later one changes no listed hash. Added media keeps its recorder's off-air marks, which the history corrects as usual.
- **A frame in the middle of a second** would cut the next reported delta form off its reference. Segments therefore store the first frame after a missing
  one in key form. In a segment of 0.2.0, such a frame is left out, and `export` names `--include-supplements`.
- **Cost.** One key form for each run of frames that a busy encoder drops; not measured. One more listing for `frames` and `broadcast`.
- **Result.** The same partitions leave no displayed frame missing (shared machine).
- **Tests.** `LateSpoolTest`, which replaces `AnExportWithSupplementsDecodesTheFramesThatArrivedLate`, and three `SegmentMerger` tests.
