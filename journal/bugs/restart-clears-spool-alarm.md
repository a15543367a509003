# An encoder's restart cleared `SpoolFilling` (T9-10)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** `spool_usage_ratio` fell from 0.76 to 0.17 while the spool grew.
- **Cause:** An earlier run's files counted as empty until they were read.
- **Fix:** The spool reads their sizes when it starts.
- **Cost and limits:** One `stat` for each spooled second.
- **Test:** `SpoolTest.ReportsTheSizeOfAnEarlierRunsSegments` failed without the fix.
