# The last seat can stay unsold after a restart (T38-2, open)

- **Found by:** An independent tester (a model) of every promise.
- **Symptom:** In a show of six with three viewers and a dead relay, the last seat stayed unsold for over 15 s after both restarts of all relays.
- **Cause:** Not traced. `compute_excess_share` rounds up on every relay.
- **Fix:** None attempted.
- **Cost and limits:** After one relay's restart, the wait exceeded 9 s in 6 of 11 runs with the [fix of T38-1](restarted-parent-oversells.md), and in 2 of 13 without, on saturated cores. That fix stays, since overselling is worse.
- **Test:** None.
- **Closed by** [slots with leases](../admission-slots.md), which replace the sums.
