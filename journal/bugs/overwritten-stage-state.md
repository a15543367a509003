# Stage commands overwrote each other (ACCESS-1, ACCESS-2, DASHBOARD-1, DASHBOARD-4, OPERATOR-19)

- **Found by:** Independent testers (models) of access control, the web pages and the operator's tools.
- **Symptom:** `stage add` undid a concurrent hold, copied a stale relay's state to the cluster, and marked frames in flight as off air. A delayed
  click put a held stage on air, and an overtaken one blamed healthy relays. `stage remove` exited 0 without confirmation (S2).
- **Cause:** Every command wrote a whole record with a new time, whatever had been stored since it read.
- **Fix:** Settings have their own route and change time. A change of state names the change time that its author read, which for the
  dashboard is that of the page. `stage remove` fails if the end is unconfirmed.
- **Cost:** A stage cannot be removed while an encoder and a relay are both unreachable, until one of them is removed.
- **Tests:** `RefusesAStateChangeThatIsBasedOnAReplacedRecord`, `AChangeOfSettingsKeepsTheStateAndOutlivesTheStore`,
  `test_a_change_of_settings_does_not_undo_a_concurrent_hold`, `AnOvertakenChangeSaysThatItWasReplacedAndBlamesNoRelay`,
  and "refuses a click that arrives after a later command", which fails if the page omits the change time.
  The three scripts pass. The dashboard's bugs have no script.
