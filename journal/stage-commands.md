# Stage commands: stamps, times and the migration

**Problem.** [The command log](command-log.md) ordered a stage's commands, but the archive still had to say *when* each took effect, and a command that is
given while no node has the cluster time has no such time. The old code inferred it from six kinds of event, and ten known issues came from that.
[docs/stages.md](../docs/stages.md) has the result.

## A stamp is an observation

The plan was a command id in every frame, and a cutoff in every off-air command. A stamp is now the pair (command, first capture under it), once for each segment.
Stamps from two recorders merge by their minimum, so merging needs no rule of its own, and no field of the bitstream or of the media path changed. An archive node
stamps by its own log, which is at least its publisher's within 1.5 round trips, and exact times cover that interval.

With stamps as observations, each command has an earliest and a latest time, and the stage has one timeline. Shows, gaps and the export all read that.

| The prototype's rule | Fault | Now |
|---|---|---|
| A frame is on air only if its stamp is a `live` | A recorder that misses a `live` loses the show from the export. 0.2.0 kept it | An exact `live` puts older stamps on air |
| An off-air command without a time cuts off at the last report | A venue that loses its uplink, plays on and stops loses the end of its show (ARCHIVE-26) | It cuts off at the report plus the wall time since. That is exact while the timebase runs, and after the last capture if it has stopped |
| A concurrent off-air command cuts off any stamp after its time | One old disk that returns late hides a whole later show | Concurrent commands are sorted by time for the history, though never for the state |
| A repetition names the command that it repeats | | It copies that command's time, which has the same effect |

A rebuilt store has no report, and the cluster time can lead its wall clock by 10 s for each quick restart. Such an estimate of `ended` or `rehearsal` therefore only bounds a gap, and
cuts off nothing. That of a `hold` does cut off, since a leak is the worse error there; at first it did not, which a review found. **What remains:** if etcd is lost, no node with the time is reachable, and a
cut-off venue keeps running after `ended` or `rehearsal`, its frames count as on air until an archive node with the time knows that command. So do those before a hold's estimate, if the wall clock leads the cluster time. And if a venue restarts unreported, and an end follows its last capture by less than the step of its timebase, the export omits those seconds and says so.

Two of my rules failed their property test or a later reading:

- "A command cannot precede the first stamp of its predecessor" leaked 2 captures in 20 histories. A stale encoder stamps a `live` after the hold that follows it.
  The rule now applies only to estimates that are unreliable anyway.
- "An exact `live` clears the marks" would export every rehearsal after the restore of a mid-show backup, whose archive has a `live` that the cluster lacks.
  Marks are cleared only if the next command, or the cluster's present log, knows that `live`.

An archive node stamps each command that it knows with its own cluster time. That bounds an estimate from a clock that is ahead, and replaces the old override event.
Until it has, no second becomes idle, since an idle range in the future would hide the next show's gaps.

**Narrowed later.** An archive node without the cluster time still has a monotonic clock, so it can date its stamp back once the venue returns. That is only right while the timebase
ran: after a restart of all nodes, a timebase that led the wall clock loses the downtime, and the stamp would cut off the end of the show. Readings therefore carry the time at which the timebase
last started. Converting the command's wall time instead would also cover an archive node that was down, but one wrong control clock would then remove a whole show from the export.

## Other decisions

- **A `live` whose signature has expired gets a checkpoint of its own** (BACKUP-1). A backup cannot remove one command from a signed checkpoint, and omitting the common one would lose nodes and holds.
- **Each command is a run of its own,** so it verifies alone and fits the datagram that a viewer carries.
- **A deadline is on the clock of one run of one control node,** which the operator reads first. A Unix time would let a clock that is behind accept a stalled request.
  The operator repeats an expired request with a new time, so a stall dates no show (T29-8). For the rest of that bug, a stalled delivery, an encoder counts up to 10 s of waiting as uptime.
- **Resume tokens hold a show's id only if it has no exact time.** With ids for all shows, a relay that lags by one command would deny viewers that the times admit.
- **Relays restore `live` too.** T13-1 needs that. It widens W5 from an encoder's old disk to a relay's.
- **The migration converts when it reads.** A one-time conversion to explicit ranges was the plan. But the old inference depends on the recording, and a spool of an
  earlier release can deliver at any later time, so a stored result could be wrong forever. The conversion costs nothing for a stage without such data. A property test upgrades after each
  of six random commands, in 200 histories, and requires the shows and off-air seconds that the old code gives for all six.

## Results

| Check | Result |
|---|---|
| The script of T23-1, on real processes | None of 161 exported frames is from the hold |
| Two shows that 56fe1517 recorded, with four estimated commands | The same shows, gaps and frame counts after the upgrade |
| The same commands on the new code | No gap, where 56fe1517 has 21 s. `export` omits the first 8 frames of the second show as unconfirmed: its encoder started under the previous show's `live` |
| `simulate-random --etcd-losses`, seeds 1 to 80 | No held frame is displayed or exported, and no live one is omitted. The checker ignores 2 s after a `live` |
| An export that trusts only the marks; one that omits 3 s more | 2 of 12 seeds fail; 2 of 4 |
| Lines of stage state, history and revocations, without the migration | 2,885, of which the history has 1,237. The goal was at most 2,800 |
| Lines of the log itself, which also replicates the membership; of the migration | 2,484; 1,390 |

Seed 50 fails `evicted_viewer_count`, also with `--stage-commands`, but no viewer is evicted. One is admitted during the hold, gets a late `Full` from another relay,
and keeps its session. `EvictionDetector` requires a frame within 2 s, and does not know about holds.

The history shrank least. Most of it decides which unrecorded seconds are gaps, and no stamp can describe a second without a recording.
