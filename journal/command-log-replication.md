# Replicating the command log

**Problem.** [The log](command-log.md) was a prototype. Every change still sent the whole membership to every node, and revocations had a transfer, a chunk index and
a catch-up of their own. [Control plane](../docs/control-plane.md) describes the result, and has the current figures.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Who sends a node the log | Every node long-polls a control node: one hop, and simple. Or a tree | A tree, on the connections that the roles already have. The exchange between peers is needed anyway while etcd is down, so the star would be a second mechanism. It wraps the role's handler, and so does not depend on how parents are chosen |
| Push or pull | The prototype pushed from both parents, at 546 B each | Announce, then pull. A hop takes 1.5 round trips, but a payload arrives once, and one mechanism also serves the way up and the first download |
| What is announced | A summary of all runs | The runs that grew since the peer's last acknowledgement. Each stage state is a run, so a summary can have 512 ids a stage, and fits no datagram |
| When a relay stops polling | A hop count, which counts to infinity in a cycle; "any outgoing connection", which oscillates with two stages | A source must have a lower order, so there is no cycle |
| Checkpoints | One command with all that is in force: 6.5 MB at 150,000 revocations, over etcd's 1.5 MiB, and one long stall | Revocations need no identity, so a checkpoint repeats them as ordinary commands. They have their own runs and checkpoints, so the churn of relays never resends them |
| The first download | A thread of its own, with locks around the heads | Slices of 16 KiB on the event loop. Only the set of revoked ids is shared with other threads |
| Confirmation | A tree of HTTPS calls costs a handshake for each relay, about 4 kB (estimated) | Each relay's status to its first source lists the relays below it. `status` needs each relay's own document, so it does use HTTPS, through groups of 32 |
| Unsigned disks (S6) | Accept them once from each encoder or archive node, as 0.2.0 did; this was built first | `node import` with the operator's key. It was less code. The cost: after a loss of etcd, a backup of 0.1.0 is not in force until the operator answers the alarm |

The prototype's benchmark had no sockets, and modelled the push. 2f192839 removed it.

## What went wrong

| Fault | Found by | Fix, and its gain alone |
|---|---|---|
| A relay checked its sessions for new revocations every 50 ms, so a revoked viewer got the first frames after a download | Two old tests of the transfer, once ported | It checks before it forwards a frame |
| A relay with an empty disk downloaded 150,000 revocations from the control node, its parents, an encoder and the rig at once | Counting bytes | One long download at a time: 20.0 to 4.5 MB, and 19.0 to 6.2 MB without a control node |
| A slice ended only after it had reached 16 KiB, so it was two batches | The thread's CPU time between calls of `epoll_wait` | Median step 3.7 to 1.9 ms, longest 7.6 to 5.3 ms, on a busy machine |
| A viewer no longer paged through the relays at a command, but fetched 3 to 10 stage proofs of 700 B, since its relays disagreed for some milliseconds | The sizes of its packets, on a stage without a rig | It waits 200 ms. With a rig, 0.2 to 0.4 kB remain. A hold that crosses a partition only through viewers is that much later |
| A root answered a confirmation as soon as its own wait for a slow child ended, so the operator asked many relays | 1.7 MB for a hold at 300 relays | A report says whether it is complete. Not measured alone |
| A node saved the unverified known part of a batch, an import accepted a forged record in a covered run, and a checkpoint could precede a stage's retained commands | A review | d38c6cb6 and 899f37b3 |
| 1,000 relays that started together, on 14 cores of a machine with a load of 100 to 300, did not all become ready in 99 s, and sent 1 GB | The benchmark | See below |

**The start.** I guessed that pages were being retransmitted. A sample of the packets showed handshakes: 25% of the packets and most of the bytes. Each change of the
nodes moves parents and timebase sources. The old control nodes were slow enough to merge many joins into one change, and the log delivered each. At 400 relays on five
shared cores, the log took 284 s of the relays' CPU and had not finished after 75 s; the old code took 175 s and 52 s. A node now lengthens its interval for changes of
nodes while they keep coming. That overloaded run was not repeated; on 32 quiet cores, 1,000 relays are now ready after 8 s.

`RegistrarLinks::set_membership()` was quadratic, and a stage command recomputed the topology. Both were changed without a measurement of their own.

## Figures

Real processes. "Before" is from another script, with rigs and archive nodes, on ten shared cores. "After" is `measure_commands.py` at dd5527fe on 32 quiet cores, with
two repetitions, unless stated. The machines differ, so only the bytes compare well.

| | Before | After | Floor; goal |
|---|---|---|---|
| `stage hold`, 1,000 relays | 5.9 s; 274 MB | 0.33 and 0.92 s; 8.0 MB | 1 s, 10 MB; 0.3 s, 3 MB |
| A relay joins, 1,000 relays | 200 MB | 0.53 MB | 10; 3 MB |
| One more revocation, for each of 1,000 relays, from none | | 1.7 kB; 1.0 ms | |
| The same for each of 20 relays at 150,000, on a busy machine, eight runs | 584 kB; 94 ms, at 20,000 | 1.3 to 1.6 kB; 1.0 to 2.1 ms | 2 kB; 1 ms |
| A viewer at a stage command, 48 relays | 114 kB, at 1,000 | 0.2 to 0.4 kB | 1 kB |
| 1,000 relays start | 40 s | 8 s | |

The time of a revocation does not depend on the list: the same 20 relays took 1.2 and 1.4 ms with none. Its profile is flat, and mostly wakeups. The benchmark now averages 20 revocations, since one is less than the idle rate varies; 40 relays on three shared cores took 1.4 and 1.8 ms that way, with the roots' TLS.
Two later runs on 32 quiet cores gave no figure. With 150,000 revocations, 1,000 relays were ready after 11 s, and the run then passed its limit of 220 s. **2,000 relays did not become ready in 200 s,** and `status` reached no node.
That machine refused a higher limit on open files, which may be the cause; I did not trace it.

## What remains

- The log is 2,500 lines, and `RoleHost` still hands each role a whole `Membership`. A change of nodes therefore costs each node time in proportion to the cluster,
  mostly in `Timebase::set_membership()`, which builds a source for every node.
- A stage command is confirmed from the roots, but then prints `stage list`, which reads the membership again and every node's status. `status` alone takes 5.4 MB, so
  that is about two thirds of a hold's bytes, and part of its time. Printing the confirmed state instead should reach the goal of 3 MB.
- When a relay joins, each viewer still pages through all relays.
- The simulator's `membership_change` and `membership_node` are those of the old design, which are too high. `measure_costs.py` now uses `node remove`, and was not run.
- A status that the operator collects through a group, and a confirmation, are only as honest as the relay that sends them.
- An off-air state that a relay of 0.2.0 had only from a peer is unsigned as a record, so after a loss of etcd it needs `node import`.
