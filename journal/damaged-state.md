# Damaged state

## Problem
The design assumed that a disk is current, old or empty. "The latest value wins" is right under that assumption, and turns
any wrong large value into the whole cluster's. `tests/system/test_damaged_state.py` and `test_membership.py`, run against 6c8a6fd:

| Fault | Result on 6c8a6fd |
|---|---|
| 28 hours added to `state_change_time` in one relay's file | No viewer gets a frame |
| The same in one rig's `timebase.json` | Every node's cluster time is 28 hours ahead |
| One bit of a segment hash in one etcd database | The member is never repaired |
| The data pages of two databases zeroed | No quorum after 60 s |
| A second node with a name in use | It keeps running |
| `stage remove` with a control node, an encoder and a relay frozen | Exit status 1, and the stage is gone |
| `stage add` of a live stage that a relay has not heard of | Prints "live" |
| `stage add` with a smaller voxel size | The point count does not change |

Random damage (one seed) passed on 6c8a6fd: it nearly always breaks the JSON or etcd's start, and that was handled. The
dangerous damage is the kind that still parses, so the tests aim at it too.

## Stage versions
Checksums do not cover files that were written without one, nor a wrong value that was written with one.

| Option | Assessment |
|---|---|
| Each receiver rejects a version from the future | The damaged node still holds it and stays dark, and a wrong time in the past still beats a later hold |
| Bound the time by the node's own `timebase.json` | One bad disk then vouches for itself |
| Always prefer etcd | A loss of etcd puts a held stage on air again |
| Never pass on a cached record | With etcd down, nodes that restart from disks of different ages never agree |
| The follower reports time zero until the record is checked (chosen) | One place covers every role, and also a cluster whose etcd already has the wrong time |

A cache yields to the store that it came from, so a recovery now changes the store id. Still unchecked: a wrong time in the past
that has a valid checksum, while etcd is down or lost.

## Time
Every delivered frame passed at least a rig and an encoder, so the second-latest persisted time is enough to keep capture times
increasing. A majority would stop a venue from starting with most nodes off, and trusting wall clocks would let time step
back. A running node talks to few peers, so a time far ahead travels through the tree as a claim until it meets a second one.
Claims expire after 60 s; otherwise two unrelated faults on different days would add up.

Accepted: a wrong time within 30 s moves the cluster by that much, as a quick restart already does by 10 s. And if just one node
has a persisted time, it counts: only wall clocks contradict it, and a step back would make the archive drop new seconds.

## etcd
| Option | Assessment |
|---|---|
| etcd's own corruption checks | As we understand 3.4, they raise an alarm that stops writes on all members, and repair nothing. Not tried |
| Delete the damaged key, and let its owner restore it | Destroys two intact copies because of one bad one |
| Write a peer's copy over it | A damaged key or revision makes members evaluate conditions differently, so they diverge further |
| Verify by starting a scratch etcd on a copy | Copies a log of 64 MB or more at each start, and a full disk would look like damage |
| Checksum each value, walk the bbolt file before a start, and treat a damaged member as an empty one (chosen) | Joining, recovery and bootstrap already handle empty disks. The cost is a second reader of etcd's files; an unknown format version passes |

The revision check was meant for damage that no checksum covers. Its first catch was a bug of ours, in each of three runs with two
zeroed databases: the intact member had revision 63 and the two that had just joined it 48. etcd does not flush its commit index,
so after a kill `--force-new-cluster` dropped a log entry that the database had applied. The new members replayed the log
without it, and from then on every compare-and-swap had different results on different members. It needs a cluster without a snapshot, that
is, under 1,000 entries. A recovery now takes a snapshot first, so that new members copy the database. The first attempt
waited only for the snapshot file, and still diverged: etcd ignores a snapshot beyond its log's commit index, so it must win an election too.

Also found: fmt 9 aborts in `{:?}` on some invalid UTF-8, so printing a damaged key crashed the process.

## Migration
Adding checksums to what one member reads would bless that member's damage and copy it to the others. The control nodes first
exchange a digest of the stages and deleted shows through etcd, and only a majority's version is migrated. For the manifest's entries
there is a better source, the commit records, so they are dropped and restored. The test runs the previous release, lets it spread a wrong
stage time, flips a hash in all three databases, and then upgrades; it needs `VOXCAST_PREVIOUS_BUILD_DIRECTORY`.

## Names and commands
A lease in etcd would make every restart wait for its expiry, and would tie a running node to etcd. Instead a node asks the
address that holds its name, which costs nothing unless the address differs.

An error from etcd does not say whether a write happened, so the stage commands read the membership after each failure, and
retry for 10 s. The exit status of `stage remove` now says only whether the stage is gone.
