# Unused names fail during a DNS outage (T19-4, open)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** With every name server silent, a restarted relay served nothing, and a viewer whose three relays crashed reached no other.
- **Cause:** Nodes that advertise names are resolved at first use, and cached only in memory.
- **Fix:** Only for [one silent server](bug-silent-name-server.md). For the rest, nodes would save their addresses, and relays would send
  them to viewers. That is not attempted.
- **Cost and limits:** None.
- **Test:** `test_a_node_that_restarts_without_dns_reaches_the_others` is an expected failure.
