# The spool dropped seconds without need

Known L1, found in design reviews of the spool; and a lead suspected from reading by an independent tester (a model) of the archive.

- **Symptom.** After 15 minutes without an archive, the oldest seconds were dropped although the disk had room. Over the memory limit,
  a stage lost its newest second while another stage kept older ones.
- **Cause.** `spool_duration_s` defaulted to 900. The memory limit searched only from the stage that had just been cut.
- **Fix.** The default is no limit, and `spool_usage_ratio` includes the disk. The oldest second of any stage leaves memory first.
- **Cost.** A long outage fills the encoder's disk up to its reserve of 1 GiB. After a restart, the ratio omits files until they are read.
- **Test.** `SpoolTest.SlowOutageDropsNothingWhileTheDiskHasRoom`, `DropsTheOldestSegmentOfAnyStageOverItsMemory`.
