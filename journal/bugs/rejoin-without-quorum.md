# An etcd member stopped to join a quorum that no longer existed (T16-5)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** Two healthy control nodes refused `stage hold` until the third returned.
- **Cause:** The [fix of T10-4](member-never-rejoins.md) did not ask again after its delay.
- **Fix:** It does.
- **Cost and limits:** None.
- **Test:** `test_a_member_does_not_stop_to_rejoin_a_quorum_that_was_lost` failed without the fix.
