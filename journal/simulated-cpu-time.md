# CPU time in the simulator

## Problem

The simulator charged no CPU outside the codec, so it passed what real processes of 0.2.0 fail. With two relays of one core,
2,800 viewers got 9.1 Gbit/s in it and 0.7 in reality. The loss of a relay among 2,800 arrivals cost nothing in it, and froze real
viewers for over 8 s. A stage of 24 performers scored 100% good seconds in it, and 70% in reality.

## Options

| Option | Result |
|---|---|
| Charge the host's own time for each handler | Not built: runs would not repeat, and the simulator has neither a kernel nor cryptography, which are over half of a real relay's profile |
| One cost for each packet, as `cpu_limit` has | Not built: shedding layers would then save most of the CPU. A real viewer costs 0.5 ms a second at the base layer, and 1.0 at eight times the packets |
| A cost for each operation at the transport's boundary | **Chosen.** It needs no hook in the product, and follows a relay that sends or receives less |
| The same with guessed costs: 15 µs a wakeup, 0.6 µs a datagram sent, 2 µs one from a node | It showed the join storm, but carried 2,000 viewers at 9.1 Gbit/s without a collapse |

Only nodes with a core count are charged, so other scenarios keep their results.

## Measurement

`benchmarks/cpu_costs/measure_costs.py` on an idle 32-core AMD EPYC virtual machine: two runs at once, on 16 cores each. None of the
scenarios in the comparison below is an input.

| Operation | Cost | Method |
|---|---|---|
| Wakeup, at most one a millisecond | 54 µs | Least squares over ten relay workloads. It includes the relay's fixed work |
| Datagram received from a viewer; from a node | 3.2; 5.8 µs | The same |
| Burst to one peer; each datagram in it | 8.5; 0.89 µs | The same. `fanout_benchmark`'s rates at 2 and 20 Mbit/s give 0.9 µs independently |
| Handshake: server flight; completion | 154; 82 µs | The same for the sum, divided as `handshake_benchmark`'s public-key operations |
| Ticket check | 79 µs | `handshake_benchmark`. A refused viewer pays a handshake and this |
| Handshake dropped by the relay; by its socket filter | 3.2 µs; 0 | One received datagram. The filter's time is not measured: on loopback, the sender pays it |
| Seat report; scan | 5.9; 2.5 ns a byte | `seat_benchmark`, 100,000 seats |
| Membership change | 2.2 ms, and 19 µs a node | Revocations among 10 and 200 relays. The two runs differ by up to 40% |
| Sample received; fused | 8.0; 17 ns | Least squares over six encoder workloads |
| Point in key form; in delta form too | 55; 26 ns more | The same. The older model had 22 and 30 |
| Sample subsampled; base point | 2.8; 755 ns | Not measured: the older model's ratios to fusion and to key points |
| Serial part of an encoder's step | 3% | From the `choir` row of docs/performance/pipeline.md, by the script's formula |

The model is within 11% of each relay workload, and within 6% of each encoder workload's pipeline threads. A socket with
a 4 MiB `SO_RCVBUF` held 10,082 small datagrams or 3,640 full ones; counting payloads only, the simulator held about 70,000 small ones.

What failed:

- An eleventh relay workload, 250 viewers at 17 Mbit/s, made the cost of a datagram negative. Its real relay used 0.21 cores, less
  than the simulator's 382,000 datagrams a second need by `fanout_benchmark` alone. So the real run must have sent less; why is unknown, since
  its traffic was not recorded. It is removed, and `fit` refuses a negative cost.
- A free cost for base points came out at 9 µs, and made subsampling negative. Both are too small a part of any workload.
- The serial part first came from the whole latency of a small frame: 21%. Fixed delays dominate there. It kept a simulated encoder
  of eight cores at 3.5, where a real one used 7 to 8.
- On a machine with other work, at a load average of 60, the same relays admitted 65% of 1,400 viewers. Costs cannot be measured there.

### The second fit

Two runs at once, as before, but the host withheld about a tenth of the cores. The free fit made a viewer's datagram cost -2.9 µs, so it is now tied to a burst at the first fit's ratio.
A wakeup costs 86 µs, a burst 10.9, a datagram in it 0.69, a received one 4.1 or 10.5, a handshake 262, and a seat report 43 ns a byte. The old table was 8 to 51% too low on the ten workloads; this one is 26% too low on `standbys`,
19% on `idle`, 21% too high on `refusals`, and within 13% on the rest. A membership change took 1.95 ms among 10 relays and 1.46 among 200, which gives no slope. It and the encoder's costs were not refitted.

## Simulated against real

The product is 0.2.0's. Real: `loadtest` on the same machine, two runs of seed 1. Simulated: seeds 1 to 3, with `--coarse-content`.

| `relay_overload.toml` | Engine | Admitted | Gbit/s, seconds 9 to 16 | Good seconds | Relay cores |
|---|---|---|---|---|---|
| 1,400 viewers | Real | All | 6.5, 6.5 | 100% | 1.18, 1.19 |
| | Simulated | All | 6.3 | 100% | 1.21 to 1.22 |
| 2,800 viewers | Real | 65, 70% | **0.72, 0.81** | 3, 6% | 1.32, 1.37 |
| | Simulated | 69 to 72% | **0.88, 1.19, 0.98** | 5 to 11% | 1.34 to 1.41 |
| | Without core counts | 71% | 9.1 | 72% | |

| `relay_loss_in_join_storm.toml` | Engine | Recovery, s | Lowest fps | Admitted | Relay cores |
|---|---|---|---|---|---|
| 960 arrivals | Real | 0, 0 | 28.5, 27.5 | 83% | 0.55, 0.57 |
| | Simulated | 0, 0, 0 | 27.5 to 29.5 | 83% | 0.59 |
| 1,600 arrivals | Real | **3.3, 3.7** | 8.5, 2.5 | 58% | 0.58, 0.60 |
| | Simulated | **Over 8.3 twice, 3.5** | 0, 0, 7.5 | 62 to 66% | 0.61 to 0.70 |
| 2,800 arrivals | Real | **Over 8.3 twice** | 0 | 36% | 0.68, 0.69 |
| | Simulated | **5.7, over 8.3 twice** | 0 | 37 to 38% | 0.75 to 0.83 |
| | Without core counts | 0 | 29.5 | 57% | |

With 960 arrivals, real relays began to restore detail before the end (27 and 35% good seconds), and simulated ones did not (11 to 15%).

One run each; the cells are real, simulated, and simulated without core counts:

| `large_stage.toml` | Good seconds, % | Archived with every layer, % | Encoder cores |
|---|---|---|---|
| 800,000 samples, 8 cores | 89, 100, 100 | 57, 42, 99.5 | 6.9, 6.5 |
| 1,400,000 samples, 8 cores | 70, 88, 100 | 23, 16, 66 | 8.4, 6.1 |
| 1,400,000 samples, 4 cores | 0, 63, 100 | 2, 6, 66 | 2.8, 3.4 |

The simulator now finds the encoder's overload at the right sizes, but scores viewers too well under it. Likely causes, not
separated: steps have no variation and no fixed delay; the cost of a layer limit is that of its own points only; and a simulated
encoder never reads a backlog of images. No cost was adjusted toward these results.

## Core counts, stalls and clocks in `loadtest`

- Real-time threads of the harness do not yield to a pinned node, and the node cannot move. So the harness leaves the nodes'
  cores, unless too few would remain for its own scheduling limit.
- Stall bursts come from one seeded schedule for both engines. The event scheduler does not toggle them: 400 relays would stop the
  parallel simulation 20,000 times a second. One thread applies `cpu_limit` and `cpu_stall`, since both send the same signals.
- The default clock error of 2 ms moves the start of the timebase by up to that much. That changes the course, but not the
  statistics, of a simulation with a `first_timestamp_us`: 24 generated scenarios had 13.64% bad seconds, against 13.70%.
