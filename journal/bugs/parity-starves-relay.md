# Parity kept starved relays saturated

Found by the gate: `probes_on_starved_relays` failed P3 or P5 on about one seed in three.

**Cause.** A count of each relay's packets showed that probes were a small part. Seconds after a relay had asked for only the base layer, its encoder
still sent it 2,000 to 3,000 packets a second instead of about 130. As the overload began, the relay had reported long gaps, so `ParityPolicy` gave each
base layer and audio packet up to 32 rows. In the simulator, those gaps appear to come from reordering at the throttled machine. A full socket buffer makes real ones.

**Fix.** On the backbone, a block has at most two more parity rows than fragments.

| Seeds 3001 to 3020 | Before | After |
|---|---|---|
| Failed runs | 8 | 0 |
| Mean of the longest freeze, ms | 1,405 | 916 |

"After" includes the other delivery fixes of this release. No real processes were measured.

**Cost.** A longer loss burst that hits a small base layer is left to retransmission and the second path.

**Tests.** `Parity.LossBurstsDoNotMultiplyThePacketsOfABaseOnlySubscription`, and seed 771028 in `KnownSeeds`.
