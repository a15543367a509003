# A silent first name server kept a stage on air (T19-3)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** With DNS names for the control nodes, every `stage hold` timed out although the second name server worked. A restarted relay
  needed 5 s.
- **Cause:** glibc waits 5 s for each name server, which exceeds the command's timeout.
- **Fix:** A lookup first waits 1 s for each server. If it fails, it is repeated with the configured timeout.
- **Cost and limits:** A name that does not exist is queried twice, and a slow server is asked again. Other C libraries keep their own
  timeouts.
- **Test:** `test_a_silent_first_name_server_delays_a_lookup_briefly` failed without the fix.
- **Later:** Repeating the lookup delayed slow answers, so [both now run at once](slow-name-server.md).
