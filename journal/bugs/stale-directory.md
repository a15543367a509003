# A viewer kept stale lists of relays and stages after a failover

- **Found by:** A lead of an independent tester (a model), reproduced in unit tests
- **Symptom:** The viewer requested no list from a new primary with other contents, and could drop relays from its list.
- **Cause:** Each relay counted its own changes, so equal versions had different contents. A viewer also continued one relay's
  pages with another's, which have another order.
- **Fix:** The version is a hash of the contents. A viewer restarts the list when a later page has another sender.
- **Cost and limits:** Four more bytes in each status. The message format is unchanged.
- **Tests:** `RelaysHaveEqualVersionsExactlyIfTheirContentsAreEqual`, `RestartsTheListIfALaterPageComesFromAnotherRelay`. Both
  failed before the fix.
