# A rebuilt etcd forgot or revived records (OPERATOR-3, 4, 5, 8, 20, 21, ARCHIVE-12, 18, ACCESS-13)

- **Found by:** Independent testers (models) of the operator's tools, the archive and access control.
- **Symptom:** Revocations, added stages and show boundaries vanished, removed nodes returned, running ones were dropped, and a backup put a
  stage on air. An empty archive node that started first listed no shows.
- **Cause:** Only encoders could write records back, since a control node cannot tell a loss from a forgery. Nodes had no tombstones.
- **Fix:** Control nodes sign each membership, so any node can return its copy ([rules](../../docs/node-state.md#a-lost-etcd)). An empty archive
  node that knows of no other answers "unavailable".
- **Downgrade (OPERATOR-8):** 6c8a6fd ignored a file with a checksum, and put a held stage on air. A conversion step in the changelog did not
  help an operator who followed the earlier text. `membership.json` now also has, at its top level, the members that 6c8a6fd reads
  (`TheFirstReleaseReadsTheMembershipFile`). That costs half of the file's size again. d0219de reads such a file as one without a checksum, since no
  text has both forms. 6c8a6fd still drops the revocations, which it does not support.
- **Faults of the first fix:** A later tester (a model) found that a backup restored under new names brought the lost machines back, and that
  removals by 0.1.0 had no tombstone. A copy that does not list its holder now adds no node, and control nodes add the missing tombstones.
- **Cost:** `membership.json` has twice the size. After a restore, the operator must run `stage live`.
- **Open:** A backup of 0.1.0 has no signature (OPERATOR-4). Accepting it would let any archive node's key revoke tickets, so the operator
  repeats its revocations with one command. See also [W5](limits-without-etcd.md).
- **Tests:** `StoreRebuildTest`, `AMergeKeepsTheShowBoundaryThatARebuiltEtcdLacks`, `AnEmptyNodeThatKnowsOfNoOtherDoesNotListAnEmptyArchive`.
  The other nine scripts pass.
