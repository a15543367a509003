# The record of each viewing

## The problem

A trial as a concert company watched with the ticket `order-4711` at 0.7 Mbit/s. That id was in no log, data directory or status, so a refund claim had no
answer. The record must outlast its relay to within a few seconds, cost a relay next to nothing of its 0.4 ms for each viewer and second, and give a report of
150,000 viewers in seconds.

## Where the records live

| Option | Verdict |
|---|---|
| SQLite on each relay, and a report that asks all of them | Not built. Enrolled relays are deleted after the show, with their disks, and a claim comes days later. A crashed relay answers nothing |
| The command log or etcd | Not built. Every node holds the whole log, and etcd takes a few thousand writes a second, not 75,000 |
| Control nodes | Only as the fallback without archive nodes. Their disk carries etcd's `fsync`, and the docs call their data disposable |
| **Archive nodes, with cumulative records** | Chosen. A record is a snapshot with a version, so uploads may be lost, repeated or reordered, and collectors never talk to each other |

Each shard serializes its own records, and the uploader only concatenates bytes. Parsing and SQLite run on two threads of the collector.

The first version sent two copies. With the usual three archive nodes, no node then had all records, so the documented backup of one node lost a third of
them. Three copies cost half as much again.

## Who counts good seconds

The relay knows bytes and times, but not what was displayed. The existing `PlaybackReport` was no basis: it is sent only with a displayed frame, so a total freeze
reported nothing, and a lost report would have counted as a bad second.

- The client's totals are cumulative within an *epoch*, and ride on the existing report, so a playing viewer sends no further packet.
- A freeze is reported on a pong, not on a timer. With a timer, the seconds of an outage would go to the dead relay and be lost, which is the very case of a refund.
- The stage's frame interval comes in the `JoinResponse`. Inferring it from the frames would have called a steady 5 fps good.

Refusals are recorded only for a viewer's first request. Recording each would make 12,000 records a second for 50,000 waiting viewers that retry every 4 s.

## Measurements

`viewing_benchmark`: 150,000 viewers, 375 uploaders, three real archive nodes on six cores of a machine that others were compiling on. One run each.

| Collector's settings | Cores | Written, MB/s | Upload p50, p99 | `report show`, three times |
|---|---|---|---|---|
| Commit after 100 ms, SQLite's checkpoint at 4 MB | 0.59 | 50 | 337, 977 ms | 2.4, 4.4, 3.7 s |
| Commit after 250 ms, checkpoint at 64 MB | 0.51 | 37 | 394, 930 ms | 2.8, 2.0, 2.0 s |

The two changes were not measured apart, and the reports differ by the machine's load, not by them. The archive stayed about 1 s behind, and `replay verify` passed.
The uploads are 6 MB/s for each collector, so SQLite writes six times what it must: every open row is rewritten every 2 s, to the log and then to the file. Keeping each
relay's open records as one blob would remove most of that, but every query would have to merge blobs with rows. It is the next step if an archive's disk becomes the limit.

On a relay with 400 viewers, the recorder, the summaries and HTTP had 74 of 52,426 `perf` samples in 20 s: 2.3 µs for each viewer and second. Over half of that is
`add_summary()`, probably its cache misses. TLS and the kernel's part of three uploads of 30 kB every 2 s are not in that figure.

## Wrong guesses

- The last record to end was taken as the viewing's cause. After a revocation the client closes its other sessions, so the cause read `left`. A denial now outranks
  what ends within 5 s of it, and a denied standby session leaves a record too.
- The client's counter was first named `PlaybackMeter`, like a class of `watch`. Both linked without a complaint, although that breaks the one-definition rule.

## Lost copies

The [independent check](independent-check.md) replaced the three archive nodes' disks one at a time, 12 s apart, and every node caught up. `report ticket` then gave no viewing, and `is_complete: true`.
So collectors do talk to each other now: at its start, and after a quarantine, an archive node reads every record of each other one, and keeps those of the relays that rank it among their three.

Comparing shows by their time ranges would save most of that reading, but a crash in the middle of a copy leaves equal ranges with records missing. A watermark for each peer needs a new table, and was not built.
The reading is limited to 50,000 records a second, and grows with all retained records. An emptied node had all 198,554 records of `viewing_benchmark` again within 22 s of its start, on three busy cores.

## Left open

A collector answers reports while it is still copying, so two empty disks and a third node that is down give a wrong `is_complete`. Control nodes copy nothing. A report reads all copies, so it grows by about 13 µs a record; a three-hour show in which each viewer
changes relay ten times would take about 20 s and 4 GB, by extrapolation.
