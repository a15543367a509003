# A hold exited 0 while a cut-off venue stayed on air

- **Found by:** An independent tester (a model) of the live core.
- **Symptom:** After 11 minutes without an uplink, `stage hold` reported no unreachable pair, and a viewer at the venue kept watching.
- **Cause:** The control nodes had removed the venue's enrolled relay as expired.
- **Fix:** No relay expires while a stage is live and an encoder is unreachable.
- **Cost:** Dead relays stay listed for as long as a dead encoder does.
- **Test:** `KeepsARelayThatMayBeCutOffTogetherWithAnEncoder`. In the tester's script, the command now fails and names the nodes after 813 s.
