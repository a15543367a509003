# Media stopped after 6 s without an uplink

F2 and X4, found by the review of known bugs.

**Cause.** The byte budget gave senders a feedback timeout of 6 s, and their test was shortened to match.

**Fix.** The timeout is gone, so the base layer and audio continue until the session expires after 15 s.

**Cost.** A viewer that leaves silently loads its link for 9 s more. Bad seconds in `shared_link_churn` were 2.2% on 12 seeds with this change, and 2.0% a few commits before it.
Generated seed 1100, which already failed P5, now also recovers in 2,029 ms.

**Test.** `ViewerSenderTest.SendsOnlyBaseLayerAndAudioWhileFeedbackIsLost` has its 25 s again.
