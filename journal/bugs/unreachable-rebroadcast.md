# A rebroadcast that no encoder reached exited 0 (T9-7)

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** Behind the documented firewall, the stage was live for the show's length without a frame.
- **Cause:** The player listened on a random port, and played whether or not an encoder had subscribed.
- **Fix:** It waits for the first subscriber, fails after 10 s without one, and takes `--port`.
- **Cost and limits:** An encoder that is lost later raises `LiveStageWithoutFrames`, but does not fail the command.
- **Test:** `test_a_rebroadcast_fails_unless_an_encoder_reaches_its_port` failed without the fix, at the unknown option.
