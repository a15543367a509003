# A large base layer lost frames to other viewers' detail

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** On a relay within its admission limit, the viewer of a stage with a cap of 10 Mbit/s got under 15 fps.
- **Cause:** All viewers of a thread had one max-min fair rate limit, whatever their base layers needed.
- **Fix:** Each viewer first gets 1.2 times its base layer's rate, or the same fraction of it if those do not fit.
  Threads divide the egress by their reservations, not by their viewer counts.
- **Cost and limits:** Other viewers get less detail.
- **Tests:** `LargeBaseLayerFitsBeforeAnyDetailOfOtherViewers`, `EachThreadGetsAtLeastTheEgressThatItsViewersHaveReserved`.
- **Caused by that fix:** Another independent tester (a model) saw an almost idle relay lower detail, since a thread whose viewers had a small cap got a
  small part of all egress. A thread now gets its reservations, and the rest is divided by viewer count; `ThreadsShareTheUnreservedEgressByViewerCount`.
