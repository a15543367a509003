# Resumed etcd members never joined a quorum that they could not reach (T10-4)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** After `--recover` with all peer addresses changed, or an exchange of two, two members stayed out.
- **Cause:** etcd cannot tell such a member of its removal, and refuses a URL that another member has.
- **Fix:** A member that has not registered its URL 5 to 15 s after another reports a quorum stops and joins anew. This replaces the request
  to other nodes to register it.
- **Cost and limits:** That delay.
- **Test:** `test_members_rejoin_after_two_exchange_their_peer_addresses` failed without the fix.
