# Slow or silent name servers delayed an enrolled relay (T28-1, T26-5)

- **Found by:** Independent testers (models) of the enrollment fixes.
- **Symptom:** With two name servers that answer after 1.1 s, a restarted relay timed out and kept a removed ticket key (T28-1, a regression).
  With a silent first server and no `--advertise`, it listened after 6.1 s (T26-5).
- **Cause:** [The fix for a silent server](silent-name-server.md) discarded every answer that took over 1 s, and only then asked with the configured
  timeout. `find_source_host` and the lookup of listen addresses did not have that fix.
- **Fix:** The lookup with the configured timeout starts first. After 50 ms, the one with 1 s runs alongside it, and only its success counts. All three callers
  share `resolve_host`. With answers after 1.1 s and 1.6 s, the relay now has the current key. With a silent server, it listens after 2.2 s.
- **Wrong guess:** That a new thread has a new `_res`. glibc keeps the timeout in a cached thread stack, so it must be restored. Only the script on real processes showed that.
- **Cost and limits:** A lookup uses one more thread, and two more and twice the queries if it takes over 50 ms. A silent server costs 1.05 s, not 1 s,
  and a relay without `--advertise` pays that twice.
- **Test:** `HedgedLookupTest` checks the order of the lookups. That `find_source_host` uses them was checked only on real processes.
