# While a relay is down, capacity stays withheld for viewers that have left (T25-3, open)

- **Found by:** An independent tester (a model) of [the fix that covers other cases](bug-trial-releases-capacity.md).
- **Symptom:** With one of three relays down, an empty cluster admitted only 3 of 6 viewers. The earlier viewers had left (a) after a change of
  transport, or (b) while their former relay was paused.
- **Cause (from reading):** (a) A move between two sessions of one relay adds a moved entry that no report replaces, since the registry has one entry
  for each relay. (b) The resumed relay dates the entry when it reads its socket, after the other relay's last report.
- **Fix:** None attempted. `node remove` of the dead relay releases the capacity.
- **Test:** `ViewersThatChangeSessionsAndLeaveWhileARelayIsDownReleaseTheirCapacity` is an expected failure for (a). Case (b) has no test.
