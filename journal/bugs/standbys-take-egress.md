# A relay with several threads used a third of its egress

- **Symptom.** With 50,000 viewers on cloud hosts, up to 142 of 200 relays reported an overload while a third of the CPU was idle. I took that for the CPU governor, but 126 of them had a load of exactly 1, which only the egress governor gives.
- **Cause.** The threads divide the unreserved egress by their viewers, but the divisor also counted standby sessions. A relay with 316 viewers and 744 standbys allowed 2,894 of its 10,000 Mbit/s;
  that formula gives about 2,750. It then also stopped its parity, requested fewer layers, and told its viewers to move. Relays with one thread take the whole egress, so smaller tests did not show it.
- **Fix.** The divisor is the number of viewers. In the next run of `band.toml` with 20,000 viewers, no relay had that load.
- **Test.** `AdmissionBudget.StandbysTakeNoPartOfTheEgress`.
