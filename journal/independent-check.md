# Independent check of the promises

## Problem

The scenario checkers were written beside the product and link its classes, so they can share its wrong assumptions.
They also do not run the commands that an operator types. `tests/promises/` was written separately, and uses only the C
API, the browser page and the command line. Its scenario files were written from the brief and the scenario format.

## Promises and checks

| Promise | Check |
|---|---|
| P1 | Each displayed cube holds source voxels that no other cube holds, and together they cover the source. With one encoder, the points also equal `voxcast decode --layers N` of the archived frame, bit for bit |
| P2 | Capture times increase, the content advances with them, and the age against a camera's own clock is 0 to 400 ms |
| P3 | No viewer goes 2 s without a frame, or a C API viewer without sound, while it runs, has a path and is on air |
| P4; replay works with one machine down; a backup restores | Each hash from `replay follow` equals the XXH3 of the exported bytes: during each storage fault, at the end, and after a restore on empty disks. Ten frames are compared with the source |
| A node with an old, empty or damaged disk catches up | Three verified copies again within 60 s |
| P5; an expired ticket still fails over | No admitted viewer is refused. 15 fps on every link, except for 2 s around an event |
| Smooth playback; a drain is invisible | On loopback, 27 fps without a fault, and no gap over 100 ms during a drain |
| Nothing off air reaches the audience, who watch from `stage live` on | No frame or sound captured off air; a frame within 400 ms of the command's return |
| A ticket opens only its stages; a switch takes effect | Each frame and each 10 ms of sound identifies its stage by its content |
| One archive fault leaves no gap | Every frame displayed outside an encoder or relay fault is archived, and `replay follow` prints it |

## Can the checks fail?

Each run inserts 23 violations into its own record, one at a time, and requires that each is detected. Three broken
builds of the library were also run, on about 6,000 frames each:

| Defect | Exact check | Source check | Content check |
|---|---|---|---|
| Every 30th delta has the wrong reference | 0: the decoder rejects the payload, so nothing wrong is displayed | 0 | 0 |
| The same, with the decoder's error ignored | 139 | 38 | 296 |
| Every 300th color prediction is skipped | 2 | 0 | 0 |

The source check works with any number of encoders and with head poses, but tolerates color quantization: a mean square
error of 32, and 128 in the base layer. Correct runs reach 19 and 84; the last defect gave 7. It also allows 15% missing
voxels up to 6 layers, where an encoder may subsample; the most seen was 9.5%. It first replaced the exact check, which
was a mistake. Both now run.

## Findings

| Defect | Found by | Before | After the fix |
|---|---|---|---|
| P3: after a stage switch or `stage live`, a viewer stayed on a relay with a one-way cut | `stages`, seed 1301 | 3.79 s | 0.97 s |
| P3: a switch to a forbidden stage blocked a failover | `stages`, seed 2101 | 3.02 s, until the relay returned | 0.41 s |
| P3, P5: a one-way cut let a sold-out show sell its failover reserve | `resold_reserve.toml` | 72 viewers on 48 slots; 5.5 s | Passes |
| P3, P5: so did a restart of all relays | `sold_out_restart.toml` | 69 viewers; 7.3 s, one eviction | Passes |
| P5: relays 120 ms from the stage never obtained the timebase | `distant_region.toml` | 0 fps | Passes |
| P3: with 12 of 16 encoders cut off from the rigs, a stage found no other | A simulated variant | 5.2 s | Passes on another seed |
| No sound after a long outage of the whole cluster, when the timebase restarted behind the viewer's estimate | `outages`, seed 2102 | 5.3 s of silence | Under 2 s |
| After etcd lost every disk, `status` said "rehearsal" while the audience watched | A script | | Changed; not checked again |
| A 16-bit PLY sequence that fades out flashed white | A caveat in the docs | 400 of 65,535 became 255 | Changed; not checked again |
| `replay follow` exited after 5 s without the archive | `outages`, seed 1302 | | It continues |
| The capture API logged to the application's standard output | The camera probe | | Changed; not checked again |

Still open:

- **P3 and P5 fail** in a sold-out show if all relays fall to 0.4 of their egress and one of four then crashes:
  2.8 to 4.8 s and 0 to 1 fps in simulation, before the last changes to the sender, which did not make it pass.
  They also fail if a sold-out show loses more relays than `failover_reserve_fraction` covers.
- With 300,000 points and ten decoding viewers on the cluster's 8 cores, a few seconds have 24 to 26 frames, and one
  gap after a drain was 110 ms. The slow seconds came at the end, when `replay verify` decodes the show, and most have
  recorder stalls of 56 to 444 ms. Two have none, and real-time priority did not remove them, so CPU saturation is
  likely but not shown. Three stages on 4 cores had such seconds too, and one without a stall at real-time priority.
- If every archive node is killed just after a commit, `replay follow` never prints that second. It is archived.
- An encoder and a relay that are cut off together keep serving after `stage hold`; the command fails and names them.
  Preventing that needs a lease from etcd, and the show must go on without etcd.
- With `mtu_bytes = 1200`, simulated viewers are admitted and get no frame: a full datagram needs 1,228 bytes.

## Runs on the final code

Real processes and 26,000 points, unless stated. Runs with a browser shared a busy 8-core machine, at real-time
priority; the others had 4 cores of their own, or 8 at full size. No run violated P1 to P5 or leaked media.

| Profile, seed | Faults | Frames displayed | Compared exactly | Oldest, ms | Longest gap, ms | Other violations |
|---|---|---|---|---|---|---|
| `failover`, 3108, browser | 32 | 17,386 | | 234 | 100 | |
| `off_air`, 3107, browser | 14 | 6,199 | | 203 | 205 | |
| `outages`, 3106, browser | 14 | 14,789 | | 310 | 1,153 | |
| `overload`, 3103 | 42 | 27,563 | 27,256 | 229 | 90 | |
| `relays`, 3104 | 54 | 30,096 | 29,834 | 244 | 490 | |
| `switches`, 3105 | 29 | 50,902 | | 350 | 443 | |
| `stages`, 3102 | 27 | 39,711 | | 360 | 484 | 9 viewer-seconds under 27 frames |
| The same at real-time priority | 26 | 38,123 | | 363 | 417 | 1 such second |
| `links`, 3101, full size | 53 | 31,298 | | 333 | 809 | 5 viewer-seconds under 27 frames |
| The same at real-time priority | 47 | 60,667 | | 347 | 762 | 6 such seconds; 110 ms after a drain |

## Scenarios

All 14 files pass their required criteria in `simulate` on the final code (seed 3201). Each also passed a valid
`loadtest` on 8 cores: five on the final code (seed 3301), and the others shortly before the last fixes (seed 2301).
The two engines' good-second fractions are within 0.11 of each other, on different seeds, except for `hard_content`.

| Missed target | Measured |
|---|---|
| `hard_content`: 0.9 good seconds, 12 quality switches a minute | 0.755 and 108 on real processes; 0.99 good seconds in simulation |
| `cellular_handover`: a freeze of 300 ms, with falls to 8 and 5 Mbit/s | 600 to 767 ms; it was 433 to 489 ms before the speed work, on other seeds |
| `thermal_throttling`: an age drift of 34 ms | 60 to 71 ms; it was 37 to 43 ms, on another seed |
| `distant_region`: 0.95 good seconds | 0.78 to 0.87 |
| `sold_out`: an answer within 2 s | Up to 2.8 s while half the relays are silent |

Several other files miss their good-second target because their own outages or refusals count as bad seconds. Of 32
small files at the edges of the format, one was refused: `first_timestamp_us` of 2^62.

## Changes to tests, and wrong guesses

- `sold_out.toml` first required the 2 s answer throughout. No promise covers it, and a new viewer may know only silent
  relays. It is now required until 38 s and a target overall. Giving viewers more addresses was rejected, since that
  only eases the workload.
- `split_timebase.toml` first required P3 while all rigs were paused, and while disks were erased with etcd down.
- The wall clock does not measure age: the timebase jumps seconds ahead when a whole cluster restarts. That gave 18,631
  false violations and false leaks, and led to the camera probe.
- The first color limit, 64 for every layer, failed on correct base layers made from 12,000 samples.
- Counting zero crossings took one audio block, right after a recorder stall, for another stage's tone.
- The inserted color error was at first within the base layer's limit, so one run reported it as undetected.

Not covered: loss of unsynced writes and address changes (only the scenarios have them), fusion of several cameras
against a known source, browser audio and stage switches, and more than 15 recorded viewers.

## Findings of the first version

It ran one stage on loopback, with one fault of each kind of machine at a time.

| | Defect | Evidence | Change |
|---|---|---|---|
| 1 | `replay` failed with one machine silent: that node's 10 s timeout outlasted the 5 s allowed for retries | Exit after 14.7 s | A minimum number of attempts |
| 2 | An etcd member that restarted during an election resumed from its own, possibly old, disk | 2 of 7 immediate restarts | It waits for the election: 0 of 21 |
| 3 | `stage hold` succeeded while an encoder and a relay were partitioned off together | An audience ticket then got 58 frames in 2 s | The command fails and names them |
| 4 | After a loss of etcd, nodes stayed on hold, etcd said live, and `stage live` wrote nothing | The command timed out | It also writes when a node disagrees |
| 5 | A PLY export mixed with an earlier one | "Wrote 3 frames", 30 files | Refused |
| 6 | After the documented restore to one node, two empty nodes could declare the manifest complete | `replay list` omitted the show | The guide restores to two nodes |
| 7 | A full etcd quota would block `stage hold` and `replay delete` | Not reproduced | No quota |
| 8 | A commit during the listing split a running show in two | `replay frames` returned 30 frames, omitted 275 reported ones, and printed no error | The listing joins them; a unit test fails without that |
| 9 | With a machine silent, `stage live` chose a change time in the future | The audience waited 1.05 s after the command returned | The wait is no longer added to the nodes' time |
