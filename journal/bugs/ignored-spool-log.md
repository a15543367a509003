# A restart on a stalled disk ignored the earlier log

Known L3; found in design reviews of the spool.

- **Symptom.** The frames that an encoder had logged before a restart were missing from their second.
- **Cause.** The new run had already cut that second, and kept only its own part.
- **Fix.** The parts are merged, and no segment file is written before the logs are read.
- **Cost.** None known.
- **Test.** `SpoolTest.KeepsTheLogOfAnEarlierRunThroughADiskStall`.
