# One control node's refusal failed an enrollment

- **Found by:** An independent tester (a model) of the enrollment fixes, as a lead. A developer (a model) reproduced it.
- **Symptom:** If the fastest control node answered 403, as with a wrong clock or an old issuer, a new relay exited, and a restarted one kept its old ticket keys.
- **Cause:** Since the relay [asks all control nodes at once](enrolled-relay-slow-restart.md), the first answer decided, even a refusal.
- **Fix:** The first certificate decides. A refusal is reported once every node has answered or timed out.
- **Cost and limits:** With a silent control node, a refusal takes 2 s.
- **Test:** `EnrolledRelayTest.EnrollsAlthoughAFasterControlNodeRefuses` and `ARestartTakesNewKeysAlthoughAFasterControlNodeRefuses` failed without the fix.
