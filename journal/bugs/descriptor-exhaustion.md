# Web connections could use all descriptors of a relay

- **Found by:** An independent tester (a model) of access control, by reading.
- **Symptom:** With 8 threads and 1,024 descriptors, 1,500 idle connections made a relay unreachable for the operator.
- **Cause:** Each thread's listener could take a quarter of the descriptors.
- **Fix:** All listeners of a port together take half at most.
- **Test:** `BothPortsTogetherLeaveAQuarterOfTheDescriptors`.
