# When access ends

**Problem.** A session was never checked after its admission. An open tab played the evening show on a matinee ticket,
nothing revoked a ticket, and a partitioned encoder and relay ignored `stage hold`.

## Expiry

| Rule | Fault |
|---|---|
| End the session at `exp` | Ejects the audience when `exp` is the close of admission, or the show overruns |
| Check expired tickets when the stage changes to `ended` or `rehearsal` | Misses a ticket that expires between the shows, and a token that a sleeping device presents to a restarted relay |
| A show counter in the stage record and the token | Ejects a day ticket that expires in the middle of the evening show |
| The times of the last break's start and end in the stage record | Chosen: any relay decides from the token and the record alone |

Leaving `ended` also counts as a break. Otherwise a matinee ticket that joined just after the matinee would look like
one that waits for the evening. A ticket that joins during `rehearsal` and expires there does stay: it cannot be told from an
early arrival at a delayed show.

## Revocation

Gossip among relays alone would lose a revocation that is made while no relay runs, days before a show. The list is
therefore part of the membership, which nodes already cache and encoders restore. It only grows, so a union merges any
two copies. Pruning by time was rejected, since one wrong clock would then undo revocations. etcd alone would miss a relay
that reaches no control node, so the command also calls each relay, and registrars name revoked seats.

## A hold across a partition

Stopping the rigs on a hold would also stop the crew's view and the archive. Going dark whenever the control nodes are
unreachable would end a show on an etcd outage. The state travels on the two kinds of link that remain instead.

A signed state in every pong would cost an HMAC and about 90 bytes on 60,000 sessions, so the client requests one only
while its relays disagree. Version order alone does not stop a replay: a relay with an empty disk has version zero.
A proof therefore also expires after 3 s. In `PartitionedStageTest`, either path delivers a change within 200 ms.
