# A restarted control node behind NAT never became ready (T10-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** All three reported an unconfirmed peer address, although the quorum worked.
- **Cause:** The [fix of OPERATOR-12](peer-address-at-restart.md) called its own node at the advertised address.
- **Fix:** It calls the local etcd.
- **Cost and limits:** None.
- **Test:** `test_a_member_that_cannot_reach_its_own_advertised_address_becomes_ready` failed without the fix.
