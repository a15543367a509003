# Shows, gaps, deletion and restart

## Separate shows
Only five minutes without a recording used to separate shows, and cameras rarely stop between a matinee and the evening.
A show number in each segment would have changed the segment, the commit record and the manifest entry. Starts are instead
stored like tombstones, in the manifest and on every disk. A hold does not separate shows, since an intermission is one.

## Gaps
Counting a 3-hour show's gaps from the manifest reads 10,800 entries. The sweeps read them anyway, so each node keeps
the reported seconds as a set of ranges. `status` uses that set; `list` first checks its gaps against the manifest.

`export` could have written a file with holes and then failed, but that would replace an earlier, complete export.
It checks first, and counts the segments again at the end, which catches a concurrent deletion.

## Restart
A restarted node cannot know whether the manifest was rolled back, so it compared every bucket before it answered. A
checkpoint on the node's disk would be wrong for an old disk or an old manifest. The set of ranges is therefore stored in etcd, in
the marker's transaction: whatever reverts the entries reverts it too. Only buckets outside it are compared, six at a
time, and repairs no longer precede the first answer. A full sweep still follows in the background.

With 33 recorded hours, on real processes and a busy 32-core machine, the first listing came 33.5 s after the start, 32 s after
the nodes were ready. In three runs under a higher load it now comes 0.8 s after they are ready, which took 7 s there. The first
start after the upgrade took 100 s: it has no stored ranges yet, and it adds checksums to the whole manifest.

A seek just after that restart took 370 to 800 ms at a load average of 100, against 60 ms before the change at a load of 47.
The guess was that listing all shows caused it, since etcd visits every key of an open range. A seek with a stage and a time now
follows only its own show forward, but still took 370 and 510 ms. The load and the background sweep were not separated.

## Deletion
Killing every archive and control node just after `replay delete` did not reproduce a fault: the first sweep after the
restart removed the files. Three other cases did, and `archive_recovery_test.cpp` has each:

- A node that missed the request kept an older show until its next full sweep, up to 10 minutes. Each sweep now reads the tombstones.
- The tombstone reached a disk only after the files were removed, so a crash with a lost manifest brought the show back.
  It is now synced before the answer.
- A tombstone was an empty file, so one damaged digit in its name deleted other seconds on every node. It now has sealed
  contents. An empty one is ignored, and rewritten from the manifest.

A crash during a write also left a temporary file that no deletion removed. A later run now removes those.

## Audio of a rebroadcast
It had two causes. A rig skipped any message while its socket held over 64 KiB, and a rebroadcast sends a whole stage as one
image of a megabyte or more. Audio is now skipped only behind more than two images. The player also decoded on the rig's
thread, which starves the sockets once a frame takes a frame interval. It now decodes four segments ahead on other threads.

| A show of 300,000 points, watched for 4 s; real processes | Concealed audio packets |
|---|---|
| Before | 63 of 197 |
| With the queue limit alone, in a passage of 285,000 voxels and with bitstream version 2 | 160 of 198 |
| With both changes; two runs, sampled in passages of 117,000 and 24,000 voxels | 0 of 198, 0 of 197 |
