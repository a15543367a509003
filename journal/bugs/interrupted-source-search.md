# The search for frames lost time, or its handshakes

- **Found by:** `simulate-random --partitions`, seeds 44 (2,203 ms) and 286 (2,738 ms), of the first 400
- **Seed 44:** Having found frames, the viewer waited 150 ms for its primary to get them too, as at the start of a show, and then a round
  trip to rule out its own link. The primary had reported the loss of its source long before. A session that the search opened now gets its
  trial with its first answer.
- **Seed 286:** Lost pings made the primary suspect for 60 ms. The end of that second search closed the first one's handshakes, and
  no relay is asked twice. They now stay open while no relay has frames.
- **Cost:** If frames return in the middle of a search, a viewer may start a trial that it did not need.
- **Tests:** `SlowPartitionsKeepThePromises`, `KeepsItsHandshakesWhenASuspectPrimaryAnswersAgain`.
