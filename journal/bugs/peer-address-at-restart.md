# A member that resumed kept its old peer address (OPERATOR-12)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** Two `peer_listen` addresses changed while all control nodes restarted. All were ready, but the loss of the third ended the
  quorum. Found while fixing it: after `--recover` with a changed address, no other member could join.
- **Cause:** Only a joining member registered its address. One that starts from its data keeps the URL with which it was added.
- **Fix:** Such a member compares its URL with the member list and updates it, and is not ready before. If it cannot, it
  [joins anew](member-never-rejoins.md). If all three change, there is no quorum,
  which raises an alarm, and `--recover` continues.
- **Cost:** One more request before a resumed member is ready.
- **Tests:** `test_etcd_tolerates_a_failure_after_two_peer_addresses_changed_at_a_restart`, which now waits for all three nodes to be ready, and
  `test_members_join_a_recovered_member_whose_peer_address_has_changed`. Both failed in this form without the fix.
