# A lone control node confirmed changes while the others were down (OPERATOR-23)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** A control node whose file lacks the others confirmed stage commands, which the real quorum did not have.
- **Cause:** Commands ignore an etcd that lists too few control nodes, but other nodes restore the missing records to any empty etcd.
- **Fix:** A node that is the only member by its file refuses the operator's changes while its store lists another control node.
  `node remove` still works, so a cluster can be reduced on purpose. Refusing every request was rejected: a backup could then not be
  exported on a cluster with one control node.
- **Cost:** After such a reduction, stage commands need `node remove` for the lost control nodes first.
- **Test:** `test_a_lone_control_node_takes_no_change_while_the_others_are_down` failed without the fix.
