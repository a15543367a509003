# A shorter delay without gaps in the sound

[The margin from measured lateness](playout-margin.md) left broadband at a peak age of 280 ms, and made audio gaps 30 to 70 ms longer. The largest step since is
[real-time priority](real-time-priority.md). This entry has the others, and the result.

## Audio gaps
On broadband, every gap was at a relay's failure. Audio reaches a viewer about 100 ms before it is due, and a failover takes the overdue time, a probe and a request.

| Option | Verdict |
|---|---|
| Sound trails the picture by more than 14 ms | Rejected: it trades lip sync |
| Audio from the standby relay all the time | Rejected on paper: it doubles a relay's sessions with media |
| A trial without the probe | Rejected on paper: every jitter peak would reserve capacity on another relay |
| **The viewer fetches overdue packets from a standby** | One round trip, no state in the relay, and no traffic while packets are on time |

Simulated arena, 200 viewers, seed 1. The longest gap went from 20 to 0 ms on broadband and weak headsets, and from 40 to 20 ms on narrow links. On real processes, broadband and weak headsets then had none, and narrow links 40 ms.
A gap behind a queue in the access link remains, since no packet can overtake that queue.

The same commit stopped the encoder's varying time from counting as a relay's stalls, which lengthened both the margin and the wait before a failover. A relay now reports the lesser of its frames' jitter and its audio's.

## The last milliseconds
Simulated: 60 broadband viewers, an encoder of 17 ms with a log-normal variation, seed 1.

| Change | Peak age, ms | Longest audio gap, ms |
|---|---|---|
| None | 230 | 0 |
| **Four rows of parity on each large block** | 226 | 0 |
| A least margin of 4 ms, not 15 | 226 | 60 |
| Both | 220 | 20 |
| Both, with 10% of the periods missed and a faster decrease | 219 | 20 |

- **Spare parity.** With 0.1% loss, 70% of broadband's seconds have a retransmission, which sets their peak. `SpareParity` covers twice the mean burst, for at most 7% more packets, on a link that is under 60% used.
- **The least margin stays 15 ms.** With 8 ms, a move to another region froze the picture for 110 ms in two tests.
- **One early outlier** was the 97th percentile of the first 33 periods, and held a margin of 60 ms for 17 s in a real run. The highest period is now ignored after 5 s.
- **Backbone pacing** at 4 Gbit/s instead of 1 took a frame's last layer to a root 7 ms after its encoding instead of 8, and to a child after 9 instead of 13, with 5 ms of distance (real). A path gets it after 2 s without loss, and each loss at that rate quadruples that time.

## Switches
A short margin defeats `FlashFilter`: it decides before the next frame has arrived, or too late to decode that frame. Simulated switches a minute at p95, for 20 viewers of each cohort:

| | Busy Wi-Fi | Household | Watch party |
|---|---|---|---|
| Before, seeds 3 and 4 | 17, 16 | 13, 15 | 22, 20 |
| **The wait for a repair ends while the frame can still be hidden** | 15, 11 | 9, 15 | 17, 21 |
| A complete coarse frame waits for its successor; seed 3 | 14 | 10 | 18 |
| Both; seed 3 | 13 | 11 | 14 |

The second wait was dropped. It made every frame with a dead tile 30 ms older, and lost a base layer after a failover.

## Not built
- **Decoding while the rest arrives** would save at most the transfer, 10 ms on broadband. The top layers are most of both the bytes and the decode time, and arrive last, so it needs blocks in slice order too.
- **A budget for each address.** [The earlier reasons](bug-deep-buffer-near-base-rate.md#why-no-budget-for-each-address) still hold.
- **ARENA-1.** The harness could request the frames that its viewers displayed from the encoders, with `FrameRequest`; encoders offer that only to relays.
