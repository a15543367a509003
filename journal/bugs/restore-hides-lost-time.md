# After a restore, five lost minutes were idle time (T21-1)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** A backup that lacked the last 310 s of a show was restored. The show was listed without a gap, and `export` exited 0.
- **Cause:** A spool denied having captured the seconds that it had released after their report, so `IdleDetector` took them for idle time.
- **Fix:** A spool also keeps the ranges that it has released. It saves them once a minute and when it stops.
- **Cost:** One small synced file a minute. If such a loss is followed by idle time of a stage that stays live, all of it is one gap.
- **Limit:** If the encoders' disks are lost too, nothing shows that those minutes were recorded.
- **Test:** `SpoolTest.SlowReleasedSecondsThatARestoredBackupLacksStayAGap`.
