# Committing archive segments

## Problem
Three nodes record independently, and a node that has just restarted has a partial second. One fault must leave no
gap, and a report must survive a lost disk or a lost manifest.

## Which candidate wins
- **Incomplete candidates propose later** (the starting design). A node cannot always tell that it is incomplete, the
  last second of a show is incomplete everywhere, and after an etcd outage all timers have expired, so the partial
  candidate can win the race. Rejected on those cases, before it was built.
- **Ask, then propose the best (chosen).** Whoever commits first surveys the holders and proposes the most complete
  record, even another node's. Timers only avoid duplicate work. Asking a peer also makes it cut that second, so
  clocks a few milliseconds apart cannot hide a better candidate.

Segments are a pure function of the media received, so holders normally have identical bytes. A store request carries
the record only, and a node without those bytes pulls them. Repair is the same operation.

## "Catches up before it counts"
A catching-up flag for the node would be wrong for a disk that is damaged later. Instead no answer relies on the
disk's past: a store writes and syncs again even if the file exists, since a crash may have come between its rename
and the directory's fsync; a commit rereads and hashes the segment; and only the manifest may say "absent".

That moves the question to the manifest. Each node rewrites a marker in etcd every second. A marker that is missing,
or older than the one it wrote, means loss or rollback: the node uploads its commit records, and listings are refused
until the nodes have.

The first version had three holes, found in a review. A restarted node did not know what it had written. A node that
did detect a rollback believed the others' markers, which were rolled back too. And "all nodes but one" was met at once by
two empty disks. Now a start counts as a possible rollback, only markers written since then count, and the last node is
waited for until a timeout. A node remembers its verdict, so restarting the others does not interrupt its listings.
`--recover` deletes the markers before etcd answers, since it can lose less than one marker interval.

Restoring one entry in each transaction took 99 s for a 3-hour show on a busy machine; a bucket in each takes 8.9 s.

## Following the reports
Each node keeps its recent reports in memory, and a follower merges the three feeds. When all three nodes lost power, the
follower never saw the reports since its last poll, although they were archived. Reloading the feed from disk at start would
not have helped a follower that lags by more than the feed holds, and checking only gaps between intervals misses a
commit that completes out of order. A follower now detects that a feed has restarted or overflowed, and compares the manifest
with the reports that it remembers. That also let the feed shrink from 1,024 reports to 256.

## Off-air frames
The archive records rehearsals, so the first design of `replay broadcast` would have shown them to the audience.
Segments now list their off-air capture times, and a rebroadcast skips them by default.

## Checks
`tests/archive/archive_service_test.cpp` runs pairs of nine faults in virtual time and requires no gap, unchanged
reports and three identical copies. `file_disk_test.cpp` fails each of a write's six fsyncs in turn. A seek and a show
listing in 10,800 segments read under 128 manifest entries. `tests/system/test_replay.py` repeats the disk faults with
real processes and etcd.

`segment_fuzzer` ran for 10 minutes (5.9 million inputs) under ASan and UBSan without a finding.
