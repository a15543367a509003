# The command log: order by parents, not by clocks

**Status.** This entry describes the prototype. Every node now uses the log: see [its replication](command-log-replication.md), and
[stage commands](stage-commands.md), which replaced the stamps and cutoffs below.

**Problem.** Stage records are mutable, and merge by five times and versions. Each fix added a rule, 12 of the last 33 bugs were regressions,
and a hold can still leak. Every change also sends the whole membership to every node: 274 MB for one `stage hold` at 1,000 relays.

## The model

- A command is immutable. It has an id (its author's run, and a sequence number), a key such as "state of stage main", and the ids of the commands
  of that key that its author saw: its *parents*.
- Replicas merge by set union. The *heads* of a key are its commands that are nobody's parent. There is one, unless a store was lost.
- **A stage is live only if all its heads are.** A ticket is revoked if it has a head, and no revocation supersedes another.
- An encoder stamps each frame with the command in force. The frame is on air if that is a `live`, and no off-air command that `live` did not
  know of has a cutoff at or before the frame.

## What orders two commands that do not know of each other

That happens when a command is given to a rebuilt etcd before the nodes have returned their copies. `LogHistory` runs 100 seeded histories of
120 steps on five replicas, with partial exchanges, checkpoints, and empty or old disks. The store is lost about every 25 steps, far more often
than in practice. The table counts the replica-steps, of 60,000, in which a replica had the operator's last command and yet another state.

| Order | Clocks within 1 s: wrongly live; wrongly off air | Clocks within 1 h |
|---|---|---|
| Parents, then the later wall time. For heads, that is what a hybrid logical clock gives | 0; 0 | **273**; 299 |
| Parents, then off air wins | 0; 536 | 0; 536 |
| The same, and a control node repeats its own `live` (chosen) | 0; 168 | 0; 378 |

The hybrid clock was the plan, and is perfect while clocks are. But one control node whose clock is behind then puts a held stage on air, which
[no comparison of times can prevent](bugs/command-order.md). Without clocks, the common recovery goes wrong instead: etcd is lost, the operator runs
`stage live`, the nodes start, and yesterday's `ended` takes the show off air.

That entry argues that only wall times tell the two cases apart. It overlooks one fact: a control node that has run with a quorum ever since its
`live` knows that no other store was in use since. It appends a `live` whose parents are all heads (`make_repeated_command`), and only if the wall
times agree too. A leak then takes two stores at once and a wrong clock. What remains of the cost is the time until the store has heard of the old
command, and the cases in which the control node restarted first. `status` must then name the conflict, and `stage live` resolves it.

Parents also settle a stalled dashboard click: it names the heads that the page showed, so it cannot supersede a later hold. The store must also
refuse it (`validate_stage_command`), or [the repetition would](review-first-changes.md) put it over that hold. It still needs a deadline, which only the accepting node checks, for the case without a later command.

The repetition assumes that stage commands go through a store. If an operator may ever hold a stage without one, such a hold must not be overridden.

## Cutoffs

An encoder that is cut off keeps its old stamp, so an off-air command carries a capture time. The plan was "exact or absent". An absent one exports
the whole hold whenever the encoder was the only node with the time. So a command without an exact time carries the last capture that an encoder
had reported to the store. Two simpler uses of that bound were wrong, and each has a test:

| Rule | Fault |
|---|---|
| It applies to every stamp that did not know the command | A rebuilt store's bound hides all earlier shows |
| It applies to the command's parents | An encoder that also missed a second `live` leaks the hold |
| It applies to a stamp if only `live` commands lie between the two (chosen) | If etcd is lost, no node with the time is reachable, and an encoder runs cut off from all, its frames count as on air |

## Signatures and snapshots

One signature for each command would cost a new relay 150,000 verifications, or over 100 s at the measured 0.8 ms. Each run is a hash chain instead, so one
signature covers any batch, and a relay can neither alter nor omit a command inside it.

A relay must not be able to claim that a hold was superseded, so a snapshot needs a signature too. It is an ordinary command, a *checkpoint*, which lists
the runs that it covers and the commands still in force. Union stays the only merge, also of checkpoints from two stores. Every node downloads it, so one is
due only when it drops more than it retains. That bounds the log, and the checkpoints' traffic, by twice the commands.

A checkpoint drops expired revocations, which [one wrong clock must not undo](ticket-lifetime.md). It therefore carries the latest expiry that it dropped, and
relays refuse every ticket up to that time. A clock that is ahead then refuses valid tickets, so the author must use the earliest wall time of a quorum.

## Costs

`command_log_benchmark`, which 2f192839 removed: the production relay tree of five regions, both parents pushing, real ECDSA, no sockets or packet headers. One run, on one core of a
busy machine. "Before" is from real processes.

| | Before | Log | Required |
|---|---|---|---|
| A hold at 1,000; 2,000 relays | 274 MB | 1.07; 2.13 MB, over six hops | 10 MB |
| A relay joins, at 1,000; 2,000 | 200 MB | 1.31; 2.62 MB | 10 MB |
| One more revocation, for each relay and parent | 584 kB and 94 ms, at 20,000 | 546 B and 0.84 ms, at 150,000 | 2 kB and 1 ms |
| An empty relay, at 150,000 revocations | Refused above 20,000 | 6.5 MB and 644 ms | |

About 450 of the 546 B are the signer's certificate. The time hardly depends on the log's size, and is nearly all `verify_document()`, which parses the CA and that
certificate in each call. Remembering the key of each run should remove most of both. The first download must not run on a media thread.

A signer's certificate must be current, so a control node writes a checkpoint after each renewal. A node does not verify its own disk again.
