# Balancing viewers among starved relays

## Problem

A sold-out show has 48 viewers on four relays of 30 Mbit/s, and three dancers. Every egress falls to a multiple of that without
notice, and then the busiest relay crashes. [overload.md](overload.md) has the earlier attempts. A trace at 0.4 showed two faults:

- The failovers left 24, 13 and 11 viewers on the three relays, and nothing moved them again.
- The relay with 11 viewers lost 10% of its packets for good. It estimated its capacity as the rate sent less the loss, and the loss
  is reported a round trip late. The budget's floor, half of the highest estimate, therefore lay above the real capacity.

## The arithmetic

Audio and its headers take 0.12 Mbit/s. An even share is 0.75 Mbit/s at 0.4, and 0.56 at 0.3.

| Base layer | Mbit/s at 30 frames a second | At 15 |
|---|---|---|
| 3,600 bytes, the cap | 1.1 | 0.62 |
| 1,800 bytes | 0.66 | 0.39 |

## Who moves

| Design | Assessment |
|---|---|
| Each viewer moves with a probability | Not built. With 16 viewers, the count varies by about two, and the margin is one |
| The target compares shares when it admits | Not built. It needs a field in `JoinRequest`, which version-2 relays would reject |
| The relay sends each viewer another threshold | Chosen. The count is exact, and older clients ignore the new message |

## Steps

Simulated at 0.4 with the base layer at its cap, on seeds 1 to 6 (1 to 4 in the first row). Each row adds to the one above.

| Change | Lowest frame rate | Recovery, ms |
|---|---|---|
| `EgressLoad`, and a capacity from feedback | 10.5 to 11.5 | 1,459 to 2,034 |
| A smoother capacity, an announcement each 400 ms instead of 300, no backfill | 11.5 to 13 | 1,375 to 2,257 |
| Never stop repairs | 7.5 to 13.5 | 1,935 to 2,426 |
| React at 3% above the usual loss instead of at 7% | 8.5 to 13 | 1,827 to 2,180 |
| Skip frames from one budget for all viewers of a stage | 12 to 13.5 | 874 to 1,630 |
| Separate values for leaving and for arriving | 12 to 15 | 994 to 2,022 |

Repairs hurt while each sender had its own floor of 17 frames: 22 viewers offered 25 Mbit/s to an egress of 12. With one budget,
repairs displace frames, so the rule that stopped them could go. With a single value in `EgressLoad`, a viewer that had just moved
compared its old relay's threshold with its new relay's load, and could move back.

That left 12 to 15 frames a second where an even share allows 18. The rest goes to probing, to the 300 ms for which a moving viewer
has two senders, and to a difference of one viewer. So the base layer shrank: of its 3,600 bytes, geometry took about 500. Its colors
now yield at half of the cap, which costs three dancers 3% to 5% more bytes in the upper layers, and one dancer nothing.

On eight other seeds, 21 to 28:

| Fault | Before | Balancing | And the smaller base layer |
|---|---|---|---|
| Egress 0.4, then a crash | 4.5 to 10 | 9 to 13 | 18 to 22.5 |
| 0.5 | 9 to 16.5 | 14 to 19.5 | 22.5 to 28 |
| 0.6 | 13 to 17.5 | 17.5 to 24 | 25.5 to 28.5 |
| Three of four relays crash | 0 | 9.5 to 11 | 19 to 22 |

The smaller base layer was not measured alone. The last row also needs relays to take twice their capacity in failovers, up from 1.25 times.

The smaller base layer made the first detail layer a step of more than 2x, which all viewers took at the same limit: a probe sent
37 Mbit/s into an egress of 9. At 0.3, on seeds 1 to 8:

| Change | Lowest frame rate |
|---|---|
| None | 10.5 to 16.5 |
| Count delivered bytes, not packets: a full queue drops the large ones | 12 to 18 |
| Each viewer takes the step at its own threshold | 15.5 to 17.5 |
| Grow slowly while feedback is outstanding | 13 to 17.5 |

The last row was kept for its effect at 0.4, where the longest recovery fell from 1,985 to 1,628 ms. Either difference may be chance.
The governor's unit test now expects a mean rate of 90% to 100% of the capacity, where it expected 95% to 105%: the excess was loss.

## Detail after the limit ends

The budget now grows by 30% an interval once more than the old capacity is delivered. In `starved_relays.toml`, seeds 21 to 28, good
seconds over the whole run rose from 0.635 to 0.671. From 3 s after the limit they are 0.986. An earlier 0.53 to 0.82 for that window
did not reproduce on these seeds with `--coarse-content`: the old code gave 1.0.

## Sleeping viewers

A session expires after 15 s of silence. Its capacity was resold, and the viewer returned into the reserve: two groups of sleepers
caused 15 evictions without any node fault.

| Design | Result |
|---|---|
| Hold all such capacity | Not built: every silent departure would block a new viewer for minutes |
| Resell a quarter of the capacity, and hold the rest for 10 minutes | Chosen. At most 54 admitted against a capacity of 40, and none evicted |
| The same, but never withhold the last quarter | 72 to 76 admitted: each group of sleepers adds a quarter |

The cost: a relay refuses all new viewers while the tickets that expired on it in 10 minutes exceed 1.25 times its capacity. The count
is local, so an uneven audience resells more than a quarter. `sold_out_sleepers.toml` was drafted with a limit of 20 viewers, reached
22 for that reason, and has a limit of 24; the old code admits 26.
