# A blocked port slowed a failover (T19-1)

- **Found by:** An independent tester (a model) of the live core.
- **Symptom:** Behind a firewall that admits only TCP port 443, a failover took 3.5 to 5.5 s, or as long as a partition lasted.
- **Cause:** WebSocket attempts alternated between a relay's two ports, even after a success. Every second one waited for a port that never answers.
- **Fix:** The client uses the kind of port that last connected. It tries the other only in addition: after a failure, or while the web port is unproven.
- **Cost:** Up to two more pending TCP handshakes.
- **Test:** `FailsOverThroughTheOnlyOpenPort`.
