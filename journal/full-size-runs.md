# The new target on many machines

Each question was written before its machines were started. `benchmarks/cluster/distribute.py` lays out every run.

## Questions

1. **Does `arena.toml` hold at `full`?** It has never had a valid run with 20,000 viewers and 200 relays, and 32 cores end at about 3,600 viewers. On crowded hosts 0.2.0 scored 46%,
   because stalled relays shed layers for their subtrees. Shedding by lag and the choice of parents by delay were built for that, and tried only against emulated stalls.
2. **What breaks in `world.toml` when regions have many machines?** On one machine a region has at most seven relays, and all clocks are one clock. The same 62 machines answer that
   for 20,000 to 25,000 viewers, with a real time service, before 50,000 need twice as many.
