# The whole cluster on real processes

## Questions that one machine leaves open

1. Do 200 relays serve 20,000 real sessions through the join storm and the fault sequence? On 32
   cores the run collapses, because relays and load generator together need about 54 cores. The
   smallest cluster with room for the storm is ten 8-core machines, each one region.
2. Does P4 hold when machines really lose their page caches? The FUSE disk is our own model of that.
   This needs three machines for the archive and etcd.
3. Do the timebase and P2 hold between machines with separate clocks?

The 54 cores are 20 times a profile with 1,000 viewers: 1.5 cores for the load generator and 1.2 for the
relays, at about 115 UDP sends for each viewer-second. The storm adds 4 ms of handshakes for each viewer
and 2.5 ms on its relays, which is 26 cores for 20,000 in 5 s.

## Attempts on one machine

| Run | Result |
|---|---|
| `venue`, 5,000 viewers, at `baseline` | Barely valid (4.95 ms). P3, P4's archived fraction and P5 fail, and 18 order violations |
| `venue`, 20,000, at `baseline` | Invalid by seconds; 13% admitted |
| `venue`, 5,000, with libipsec-mb, an OpenSSL context for each thread and batched viewer events | Scheduling delay 1.45 ms; the harness needs 10.3 cores instead of 13.1, at 45% more traffic; everyone is admitted; P3 and P5 still fail |
| `sold_out`, 20,000, with the same changes | Still invalid; 15% admitted |

The profile has no peak to remove. Sharing handshakes or skipping encryption between viewers would have
reached the number, but those would not be real sessions. The 20,000 were not tried again on one machine
after the harness began to prefault its heaps.

## Several machines

**Ten regions of 2,000 viewers and 20 relays: collapse.** "Room for the storm" was a wrong guess: every
machine was about 90% busy or more, and the run was invalid. The saturation sustained itself, since every
stalled viewer kept opening new sessions. The run was still the most useful one, because it found what the
simulator had not:

| Finding | Cause | Change |
|---|---|---|
| 9,181 order violations | Two encoders stamped one capture up to 5 ms apart, and a viewer that changed stream showed it twice. Some were the harness's own mismatch of frames to captures | The display gate needs 25 ms of progress across streams |
| 163 frames shown at 400 to 409 ms | Queued round trips moved node clocks by up to 16 ms | The gate's margin rose from 10 to 30 ms |
| No recovery | Searches for a relay repeated every 200 to 800 ms | Searches and probes back off |

A second run on that cluster, with 8,000 viewers, was lost: the parts computed different start times, and
the merge refused them.

**Twenty-five regions of 800 viewers and 8 relays, with a third of the points: every promise holds**, in the
storm, through the four faults, and at 2.7 times the capacity. The figures are in
`docs/performance/cluster.md`. That answers questions 1 and 3, for viewers that mostly share a machine with
their relay.

**Power loss** (question 2): no mismatch after one archive machine lost power, or all three, twice.

## Questions for a second run on several machines

The failover policy, the relay's load shedding and the tree have all been replaced since that run, which
had a third of the points and did not fail a root relay. Do P1 to P5 hold for 20,000 sessions with 300,000
points and the loss of a root, and is every join answered within 1 s? One machine cannot answer this: relays
alone need 24 cores for 20,000 viewers and 13 more for 200 processes. Twenty 8-core machines with 1,000
viewers each are about half busy; ten collapsed.

## Open

- The slowest answer to a join is 1.6 to 3.8 s whenever the cluster is nearly full. We guessed that the
  client tried several full relays before it reported a refusal. It now reports the first, and the figure
  only fell from 4.4 to 3.5 s, in different runs. The cause is not known.
- The 30-minute soak failed on memory growth (1.60) and on one recovery (2,154 ms). etcd grew fastest in a
  4-minute rerun, presumably because it keeps its log in memory until a snapshot. That it levels off was
  not shown. No freeze in the soak exceeded 433 ms, so the recovery figure is a short freeze that began
  almost 2 s after a fault, on a machine with a load average near 40. The soak was not repeated at full length.
- Good seconds at `cores_32` depend on the host: 0.94 on a quiet one, 0.86 with 3% of the CPU time stolen,
  0.66 with 7%, and 0.55 in one run whose steal was not measured. We first suspected a regression, but the
  0.66 is from the same commit as the 0.94.
