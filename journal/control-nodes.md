# Control nodes in front of etcd

## Problem
A certificate must allow only its role, and an etcd member that returns with an old or empty disk must catch up
before it votes.

## Authorization
- **etcd's own roles.** They come from the certificate's common name, which the JSON gateway cannot pass on. Using
  them would have meant gRPC. Not built.
- **Any cluster certificate may use etcd.** Then a rig could rewrite the manifest. Rejected.
- **A process in front (chosen).** It also answers long polls from one cached snapshot, so etcd's load does
  not depend on the node count. With a read every 100 ms and an archive sweep every second, three members used 0.30 cores
  on a busy machine; `GOMAXPROCS=1` gave 0.24 and was dropped. The intervals are now 400 ms and 4 s.

Failure: the first version restricted etcd's clients with `--client-cert-allowed-hostname`. Every request then failed
with "client certificate authentication failed", reported by the gateway's own connection to the gRPC port. etcd now
trusts exactly one client certificate, its own node's. The host name check remains for peers.

## A member's disk
An empty disk is easy to see; an old one looks like a slow member. No local check can tell, so a member never trusts
its disk when it has the choice: if the others prove a quorum with a new linearizable read, it is removed and added
under a new id. The cost is a snapshot transfer at each restart, and a moment with two members. If one of those two
loses its disk at that moment, the other [recovers](#on-saturated-cores) by itself.

## Restarting without a quorum
At first, members without a quorum resumed from their disks, since nothing could vouch for them, and the archive's markers
were to detect a rollback. A review found this sequence: machine 1 stops; 2 and 3 report segments and put a stage on hold;
both stop; 1 returns, and 2 with an old disk. They elect a leader, the stage is live again, and the archive nodes,
restarted too, have no memory of their markers and say that the segments do not exist.

| Option | Result |
|---|---|
| Let two members resume if their disks agree | Impossible. A backup taken while the cluster was stopped gives exactly the disks of a harmless restart |
| Wait for all three, then let all resume | The two stale members can still elect one of themselves |
| Wait for all three, then `--force-new-cluster` on the newest | As we understand etcd, that drops entries past the member's own commit index, which can lag. Not tried |
| Remove a silent member after a few seconds, so that the other two hold every commit | Lets two restart alone, but a short partition followed by one death then needs an operator. Not built |
| Wait for all three; the newest log and one other resume, and the third joins (chosen) | Raft can only elect the newer of two |

The price is availability under two faults: if one control node is down and a second restarts, reports and replay wait for
the first, or for `--recover`. etcd serves no request before it has had a quorum, so the control node reads the last term and
index from the write-ahead log itself. That takes a 12-line Protocol Buffers loop over `ByteReader`; protozero would need as many, for
three message types and its exceptions. A member whose etcd exits three times in a row ranks last; otherwise one damaged
disk with a current log would block the restart. Two bad disks out of three can still roll the store back.

`tests/system/test_replay.py` runs the sequence above; the old code answered "live" and listed none of the last reported frames.
In 40 random rounds of up to six kills, pauses, wiped and old disks on
real control nodes, a quorum returned at most 2.1 s after the last node did.

Wrong guess: in one run of `scenarios/control_faults.toml`, nothing was reported for 55 s. We suspected the new rule, and then
the archive's retries, which are now bounded. The likely cause was the load test. It read `/proc/net/tcp` (14 ms on that
machine) for every connection between members, on the one thread that proxies them, and members keep dialing a stopped peer.
With one member down, that thread used 54% of a core on a smaller machine: 24% with an exact socket lookup, and 13% when it also remembers the
process ids. That was not the main cause either; see below.

## Stages after a loss of etcd
Running nodes passed the latest stage state among themselves, which looked sufficient. The independent check erased all three
control disks and then restarted the other nodes: they had overwritten their cached membership with the new store's, so a stage
on hold went on air. A stage that was not in the control nodes' file vanished mid-show.

| Option | Assessment |
|---|---|
| Nodes keep the later record, and nobody writes it back | Stops the leak, but `voxcast stage` does not know an added stage |
| Every node may write it back | A rig or an edge relay could then create stages |
| Nodes keep the later record, and encoders write it back (chosen) | An encoder already decides who gets the media |

A removal now leaves a tombstone, or an encoder that was down would bring the stage back. The same check found that
`replay delete` kept its tombstone only in etcd, so a node that had missed the deletion restored the show into a rebuilt manifest.
Archive nodes now keep it on disk too. A rollback of etcd therefore undoes nothing that a node with its disk has seen.

## On saturated cores
`scenarios/control_faults.toml` failed four of five runs on a busy machine. To reproduce it, we ran the whole load test on two
virtual cores beside two or five busy loops. Viewers mostly still got over 20 fps there, but archive reports stopped. Each row
includes the changes above it, and the host's load varied between rows.

| Change | Archived fraction, 2 loops | 5 loops | Runs whose final replay failed |
|---|---|---|---|
| None | 0.95, 0.97 | 0.04, 0.99 | 1 of 4 |
| Waiting membership polls share one read of etcd | 0.08, 0.29, 0.97, 0.99 | 0.05, 0.05, 0.18, 0.46 | 3 of 8 |
| Transactions fail at once without a quorum; automatic recovery | 0.86 to 0.99 (8 runs) | 0.04, 0.10, 0.29, 0.43, 0.80, 0.98 | 0 of 14 |
| Archive nodes ramp up their concurrent transactions | 0.96, 0.98, 0.98, 0.99 | 0.66, 0.98, 0.98 | 0 of 7 |

The first change was our first guess, and gained nothing measurable in this test. It stays because it makes etcd's load
independent of the node count. A profile then showed a control node spending its whole CPU share on TLS handshakes. A timeout
closes its connection, so each retry cost one handshake with the archive node and one with etcd, and the control nodes'
own state requests timed out behind them, for up to 16 s.

The experiment also exposed three bugs that saturation only made likely:

| Bug | Fix |
|---|---|
| A member was removed for replacement, and one of the other two then lost its disk. The quorum never returned | When all control nodes answer, the newest log becomes a new cluster, unless the others could form a second one. As with `--recover`, the archive nodes and encoders restore the last commits. Joining as a learner would only shorten the window, and was not built |
| Another program took etcd's client port while the member was stopped | A new port at each start |
| The answer to a segment's last manifest write was lost in an outage of over 5 s. The segment was archived, but no report feed had it | The next sweep reports it |

The scenario's 0.99 is still missed on those two cores. In the last row's runs at 0.98 that we examined, no gap was longer than
half a second, so what is missing is frames that never reached the archive, not segments.

## First start
A `--bootstrap` flag left in a unit file would let a wiped member vote under its old id. Instead the three processes
exchange random run ids, and bootstrap only if all three have no data; the sum of the ids is the cluster token, so a
process that restarted cannot mistake itself for a founder. The same rule recovers from the loss of all three disks.
