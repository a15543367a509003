# Handshakes with paused relays filled a slow uplink

- **Found by:** Generated seed 771765: an outage of 8 s
- **Cause:** A viewer restarted its handshakes for two standbys as soon as they expired, and each repeats its hello every 50 ms. With the
  feedback of a lossy stream, that exceeded an uplink of 0.3 Mbit/s. The queue delayed handshakes by up to 5 s, so none of the next failover completed in time.
- **Fix:** While the newest answer was 150 ms late, each group of standbys gets one handshake in 3 s.
- **Cost:** On a congested link, replacing a standby takes 3 s for each dead relay that is tried.
- **Test:** `scenarios/regression/standby_handshakes_fill_uplink.toml` froze for 733 to 1,756 ms on 10 of 10 seeds before, and for a mean of 436 ms after.
