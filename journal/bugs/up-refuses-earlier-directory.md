# `up` refused the directory that 0.1.0 made with the same options (T30-1)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** `voxcast up --rigs 1` said that voxcast.toml describes another cluster.
- **Cause:** It compared `spool_duration_s`, whose default has changed and which no option sets.
- **Fix:** The comparison omits it.
- **Cost and limits:** None. A directory of 6c8a6fd [still needs](leads-packaging.md) `up` without options.
- **Test:** `AcceptsTheSpoolDurationOfAnEarlierRelease` failed without the fix, and so did the script.
