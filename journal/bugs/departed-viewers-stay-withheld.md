# While a relay is down, capacity stays withheld for viewers that have left (T25-3, partly open)

- **Found by:** An independent tester (a model) of [the fix that covers other cases](trial-releases-capacity.md).
- **Symptom:** With one of three relays down, an empty cluster admitted only 3 of 6 viewers. The earlier viewers had left (a) after a change of
  transport, or (b) while their former relay was paused.
- **Cause:** (a) A move between two sessions of one relay added a moved entry that no report replaced, since the registry has one entry
  for each relay. (b) The resumed relay dates the entry when it reads its socket, after the other relay's last report.
- **Fix of (a):** A session that ends adds no entry if its viewer has a later active session on the same relay, which adds one in turn. On real processes,
  0 of 3 new viewers were admitted before the fix, and 3 after it.
- **(b) is open:** No fix was built. The registrars have forgotten the viewer's last report by then, so the relay cannot tell it from a viewer beyond a partition,
  and releasing both would oversell. `node remove` of the dead relay releases the capacity.
- **Tests:** For (a), `ViewersThatChangeSessionsAndLeaveWhileARelayIsDownReleaseTheirCapacity`, the former expected failure, and
  `AViewerThatChangesSessionsAndThenMovesStaysWithheldInAPartition`. `ViewersWhoseDemotionArrivesAfterTheyLeftReleaseTheirCapacity` is an expected failure for (b).
- **Closed by** [slots with leases](../admission-slots.md), which replace the sums.
