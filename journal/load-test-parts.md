# Load tests on many machines: valid parts, rig hosts and the generator's cost

**Problem.** Both runs with 20,000 viewers were invalid, because crowded hosts delayed 18 and 23 of 54 load generators, and the report could not say how the
others did. All rigs ran on one machine, which cannot send 5,000,000 samples a frame.

## Valid parts

Dropping the invalid parts before the merge was the obvious way, and is wrong: a viewer's fair share depends on how many viewers its relay has, so the rest
would be compared with too much capacity. The valid viewers are evaluated a second time instead, in the context of the whole run. The run stays invalid.
That score is biased upward, since a host that delays its generator also delays its relays.

## Rig hosts

A capture's record and its on-time rigs depend on all rigs, so each part now stores what its rigs published, and scoring derives both after the merge. A merge
that lacks a rig, or has one twice, is refused. Each host derives time 0 from the cluster time, so the emulated genlock is as good as the timebase.

## The generator's cost

`perf` on 700 viewers at 5.5 Mbit/s, with two relays, on eight cores of a shared machine. The harness took 2.1 cores and the relays 1.1. Shares of the harness:

| Part | Share |
|---|---|
| Viewer threads | 77% |
| Of those: the kernel, of which waking up is 7 points and copying datagrams 4.5 | 31% |
| Of those: AES-GCM | 6% |
| Of those: the largest function of ours, `parse_block_header` | 2.8% |
| Backbone proxies; the one real decoder; the stream recording | 10%; 9%; 3% |

Nothing was cheap, so nothing changed. The rest is some hundred functions of the production client and the link model, each under 1.5%. A viewer parses and schedules
each packet, while a relay shares that work among all its viewers, so twice the relay's cost is about what the design implies.

| Considered | Why not |
|---|---|
| A tick of 2 ms for every thread, or fewer threads | It saves at most half of the wake-ups, and adds 0.5 ms to every round trip. Threads with over 150 links already do it |
| Not decrypting for viewers that do not decode | The headers are encrypted too, and the references are checked from them |
