# Browsers delay WebSocket handshakes (T20-1; T20-4 is open)

- **Found by:** An independent tester (a model) of the clients.
- **T20-1:** After a standby's outage of 60 s, a browser on WebSocket froze for 6 to 18 s at the next crash. The client had retried the dead relay
  every 0.8 s, and browsers delay each new WebSocket by more for each one that failed.
- **Fix:** In a browser, each failed WebSocket doubles the interval of that relay's background retries, up to 51 s. A failover does not wait for it.
- **Cost and limits:** Such a viewer regains a returned standby, or a relay that returns during a partition, up to 51 s later. A long outage of
  all relays or of its own link still causes many failures, since fewer attempts would miss P3 too.
- **Test:** `ALongOutageOfTheStandbyCausesFewFailedHandshakes`.
- **T20-4:** Firefox runs one handshake at a time for each IP address, so one with a paused relay blocks those with healthy relays of that address.
  No fix was tried. `ReachesAHealthyRelayThatSharesItsAddressWithPausedOnes` is an expected failure.
