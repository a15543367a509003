# Control nodes lost their quorum or formed another (ARCHIVE-13, 17, OPERATOR-11, 12, 23)

- **Found by:** Independent testers (models) of the archive and the operator's tools.
- **ARCHIVE-13:** One disk of an earlier cluster blocked two intact members, since log positions of different clusters were compared. Members
  now report the cluster ID of their log, and a minority's counts as an empty disk. A stall that the tester saw once with an old disk of
  the same cluster was not reproduced.
- **ARCHIVE-17:** A refused `--recover` was repeated every 100 ms, and succeeded once the newer node stopped. A refusal now clears the option.
- **OPERATOR-11:** A removed control node never registered again. Each now keeps itself registered.
- **OPERATOR-12:** A changed `peer_listen` added a fourth voter. The old member is now also found by its name.
- **OPERATOR-23:** A node whose file lacked the others formed its own etcd, and took a hold. It stops serving when an unlisted control node asks
  it, and commands ignore an etcd without a majority of their control nodes.
- **Faults of earlier fixes:** A later tester (a model) found that commands failed once two lost control nodes were removed, and that a
  replacement with a new name counted as silent at the next restart. Removed nodes now count toward that majority, and members accept
  any name that answers at only one address.
- **Variants:** The same tester found [two changed addresses at a restart](peer-address-at-restart.md), and
  [a lone node that no other contacts](lone-control-node.md).
- **Tests:** `ALongerLogOfAnotherClusterDoesNotBlockTheQuorum`, `OfTwoClustersWithOneDiskEachOnlyOneResumesAndRecovers`, and six in
  test_control_commands.py. The five scripts pass.

Two suspicions about `EtcdStore` were not bugs, by reading. etcd sets a range's `more` flag only if the request has a limit, and callers
that set one page by key. A timeout and a refusal both give `Unavailable`, after which `KeyValueStore` allows that the write was applied.
