# Unused names fail during a DNS outage (T19-4, partly open)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** With every name server silent, a restarted relay served nothing, and a viewer whose three relays crashed reached no other.
- **Cause:** Nodes that advertise names are resolved at first use, and cached only in memory.
- **Fix:** Nodes save their resolver's addresses in `host_addresses.json`. After a restart, they use them if the first lookup fails or takes over 1.2 s.
  The usual 50 ms would send a node with working DNS to addresses that may be months old. [One silent server](silent-name-server.md) has its own fix.
- **Cost and limits:** One more state file, only in clusters with DNS names. With silent name servers, a killed relay served frames again within 5.3 s, which still exceeds 2 s. Before, it served none in 25 s.
- **Still open:** Names that a viewer or node has never used; relays would have to send addresses to viewers. Control nodes save none, and etcd has its own resolver.
  An enrolled relay without `--advertise` exits if no `--join` name resolves. None of these was attempted.
- **Test:** `test_a_node_that_restarts_without_dns_reaches_the_others` was an expected failure, and passes. It now kills the first process once the file exists, not at its first
  packet. `HostAddressFileTest` covers changed addresses and damage. `ARestartNeedsNoLookupToFindTheRelaysOwnAddress` is expected to fail; the other open cases have no test.
