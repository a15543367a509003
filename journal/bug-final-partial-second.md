# A partial second became final

Known L5, found in design reviews of the spool; and a lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** The standby's base layer was reported, and the primary's copy released, if the primary was silent for 10 minutes or
  each read of its spool took over 20 s. Restarted archive nodes did not wait at all for an encoder that had taken the stage over.
- **Cause.** The wait had a timeout, and only assigned or recently heard encoders counted as sources.
- **Fix.** The wait ends with an answer or `node remove`. The timeout of a read doubles up to 160 s. An encoder that has never answered
  may hold any stage. A spool drops a file that stays unreadable for 10 minutes, so that it blocks nothing for good.
- **Cost.** After the loss of an encoder in an archive outage, incomplete seconds are a gap until the operator removes it.
- **Still open.** If the holders recorded all that the answering encoders have, the second is final after 800 ms. They cannot tell a cut-off
  encoder from a lost one, and a report never changes. Waiting would turn the failover's second, and each later second with a dropped
  frame or layer, into a gap for as long as one machine is down.
- **Tests.** `SpoolTest.SlowReturnOfThePrimaryLosesNoLayer`, `AReadThatOutlastsTheFirstTimeoutLosesNoLayer`,
  `RestartedArchiveNodesWaitForAnUnassignedEncoder`, `SlowUnreadableFileIsDroppedAfterTenMinutes`. Expected to fail:
  `ACutOffPrimaryLosesNoLayerOfASecondThatTheHoldersRecorded`.
