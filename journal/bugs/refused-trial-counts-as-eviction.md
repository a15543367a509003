# A refused trial counted as an eviction (EVICTION-1)

- **Found by:** Generated scenario 940153, which passes on 52c9b59.
- **Symptom:** `evicted_viewer_count` is 1. Every other criterion holds, and the longest recovery is 860 ms.
- **Cause:** The check is wrong. No relay has frames from 8.4 to 16.4 s, so viewers try other relays. At 9.68 s, one viewer's last trial gets `Full`.
  `EvictionDetector` counts any refusal that no admission or media follows within 2 s, and ignores that the primary session is still admitted.
  That session is neither demoted nor closed, and serves the viewer again at 16.6 s. The client had counted no eviction when the check did.
  The detector is the same as in 52c9b59; the commit that changed this run's order of answers was not identified.
- **Fix:** A pong counts like an admission if its connection carried the last media, its last response was `Admitted` and its relay reports no frames. The pong of a standby, of a
  refused session or of a relay that has frames does not, nor does one after 2 s. The client's own count of evictions is still checked too.
- **Tests:** `RefusedTrialIsNoEvictionWhileAnAdmittedRelayWithoutFramesAnswers`, the four tests after it, and seed 940153 in `KnownSeeds`.
- **Too weak at first:** The first fix took the pong of any admitted session, so a trial on an isolated relay could hide a refusal or a close by the relay
  with frames. An independent tester (a model) found that [in review](../test-review.md).
