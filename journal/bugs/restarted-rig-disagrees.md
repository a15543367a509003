# A rig that restarted during a one-way delay disagreed with the others (T15-3)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** With two rigs and a delay of 100 ms toward a distant encoder, the one that kept running was left out of most frames in 5 of 9
  runs.
- **Cause:** Since the [fix of LIVE-15](lasting-delay.md), a running rig keeps its clock, while one that starts from the encoder or a
  relay is off by half of the delay.
- **Fix:** For its first 200 ms, a rig asks only encoders and other rigs. If it starts from a rig, it treats the encoder's difference as a
  bias of that path. A first attempt also asked the relays, and the script failed 4 of 6 runs on a busy machine. Several later runs misled,
  since their rigs used a library that had not been rebuilt.
- **Cost and limits:** A rig that reaches only relays starts 200 ms later. Still open if the delay is on the rig's own link, or no other rig
  answers first. No round trip can show that: a clock that is x ahead, with x more delay outbound and x less inbound, gives the same
  readings.
- **Test:** `RigThatRestartsBehindADelayedUplinkAgreesWithTheOthers` failed without the fix, and the script passed 4 of 4 runs.
  `RigThatRestartsDuringADelayAgreesWithTheOthers` is an expected failure.
