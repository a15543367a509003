# A rebuilt etcd forgot or revived records (OPERATOR-3, 4, 5, 8, 20, 21, ARCHIVE-12, 18, ACCESS-13)

- **Found by:** Independent testers (models) of the operator's tools, the archive and access control.
- **Symptom:** Revocations, added stages and show boundaries vanished, removed nodes returned, running ones were dropped, and a backup put a
  stage on air. An empty archive node that started first listed no shows.
- **Cause:** Only encoders could write records back, since a control node cannot tell a loss from a forgery. Nodes had no tombstones.
- **Fix:** Control nodes sign each membership, so any node can return its copy ([rules](../docs/node-state.md#a-lost-etcd)). An empty archive
  node that knows of no other answers "unavailable".
- **Downgrade:** 6c8a6fd cannot read a file with a checksum, and cannot be changed. The procedure in the changelog now converts the file. The
  tester's script passes with that step, and fails without it. Writing a file that both releases read would change the form that
  d0219de documents, only so that an older program runs, so `TheFirstReleaseReadsTheMembershipFile` stays an expected failure.
- **Faults of the first fix:** A later tester (a model) found that a backup restored under new names brought the lost machines back, and that
  removals by 0.1.0 had no tombstone. A copy that does not list its holder now adds no node, and control nodes add the missing tombstones.
- **Cost:** `membership.json` has twice the size. After a restore, the operator must run `stage live`.
- **Open:** A backup of 0.1.0 has no signature (OPERATOR-4). Accepting it would let any archive node's key revoke tickets, so the operator
  repeats its revocations with one command. See also [W5](bug-limits-without-etcd.md).
- **Tests:** `StoreRebuildTest`, `AMergeKeepsTheShowBoundaryThatARebuiltEtcdLacks`, `AnEmptyNodeThatKnowsOfNoOtherDoesNotListAnEmptyArchive`.
  The other nine scripts pass.
