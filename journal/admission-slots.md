# Admission by slots with leases

## Problem
Anonymous sums of spare capacity travelled through every stage's tree, and a relay withheld capacity for five reasons. A sum cannot tell a dead relay from a partition, so one
fix oversold the show (T25-1) and the next left it unsold (T25-3, T38-2). Also, three registrars got every seat every second, and scanned them all on the thread that forwards media: 58 ms at 200,000 seats.

## Design
A relay owns its capacity outside the reserve as slots, and keeps a viewer's slot until it has evidence that the viewer has left or has a slot elsewhere. A lack of evidence can only keep a slot unsold.

| Option | Verdict |
|---|---|
| The slot stays with the relay that sold it | Viewers move from busy relays to light ones. The first then have no slots and the second no room, so a show that fits is not sold |
| **The new relay takes the lease over if it has a free slot** | Chosen. The old slot is released only when a registrar sees both |
| Renew leases directly between relays | A failover of a third of 2,000 relays would open a connection between most pairs |
| A viewer that returns to the home in its token always gets a slot | The token can be stale, after a late takeover. The other relay's slot was then released and resold. Hence `SlotHold::Owed`, which blocks sales but is no evidence |
| Store the leases | After a restart of every relay between two shows, the cluster would be sold out for ten minutes. Registrars return the leases of playing viewers instead, at the cost of SLOT-1 |

Two rules of the old design remain. A quarter of the slots of silent viewers is reused at once, since most of them have left. And a closed session keeps its slot for 3 s.

The first version freed that slot also on a relay that was cut off, although its viewers may have closed their sessions to resume elsewhere. It resold 3 of 3 slots. The 3 s now start
once the relay has a path to an encoder, as with the sums. The stage's source state cannot tell that: it is idle as soon as the last viewer has left. A partition with an encoder on each side still resells them, as it did.

**One behavior changed.** While a relay is dead, an empty relay now sells its own slots. It used to withhold them for the dead relay's viewers. The total is still at most the slots of all relays, which the survivors' reserves hold.
The test of that case now also restarts the dead relay, and requires that it sells nothing.

**That was undone later,** since such sales use up the reserve that a second failure needs. While registrars do not hear a viewer's home, they renew its lease on a relay that reports a free slot. A home that is only cut off then
holds a second slot until the partition ends, which errs toward unsold. A viewer that moved and plays nowhere loses its slot after 8 s in which a registrar heard every relay; with several shards, no registrar can know that.

## Registrars
Relays send a seat when it changes, and repeat it until it is acknowledged. The rules for evictions compare the times at which viewers were heard, which change all the time. A registrar therefore asks for fresh reports
while a ticket is contested, so those rules are unchanged, and an uncontested seat costs nothing. Contested ones are checked in batches of 100. That made a thread of their own unnecessary.

The first version made every starting relay wait 600 ms for its leases. The first acknowledgment now says whether there are any.

## Results
`SlotInvariantTest` moves, tries and removes viewers under random partitions: the viewers never exceed the slots, and in the end every slot is sold. The expected failures of T25-1 and T25-3 pass.
A relay with 100 viewers sends its registrars under 2 kB in two seconds; the old test allowed 40 kB.

`seat_benchmark` holds 200,000 seats in one shard while they join and a third of the relays fail. In two runs of `aa46e196` on a machine of 32 cores that ran nothing else, its longest call took **1.29 and 1.40 ms** of CPU time,
against an aim of 2 ms and 58 ms before. That is the registry alone, not a running relay. A report cost 39.9 and 38.5 ns a byte. [The simulator's cost table](simulated-cpu-time.md) lists 5.9 ns, from 100,000 seats.
