# Spooling the show at its source

## Problem
The archive held only what its nodes received live. In a 14 s simulation with all three nodes out for 5 s, it reported
55% of the frames after a crash or a power loss, and 64% after a pause. A 5 s cut from the encoders gave 98.6%, because the
nodes moved to the relays. Separately, a commit gave the third holder 50 ms to answer. With two partial candidates and the
complete one 450 ms away, 8 of 10 frames were committed, whichever node was the slow one.

## Where the spool is
- **At the rigs.** It would also cover the loss of every encoder, but raw images are over 100 times the bytes, and backfill
  would need a spare encoder. Not built.
- **At the encoders (chosen).** The spool runs the archive's own cutter, so a backfilled second has the bytes that a
  holder would have recorded.

It keeps both forms. With one form, taking a frame from the other encoder would cut the following deltas off their reference.

## When it writes
A ring that always holds the last minutes is the simplest design, but it serializes and syncs every byte of every show, on
the one node that lacks CPU, and `replay delete` would have to reach it. The spool is instead a queue of unconfirmed
seconds, which shares the published layers and syncs only when a confirmation is 0.8 s overdue.
`SpoolTest.SyncsNothingWhileTheArchiveReports` checks that.

That left up to 2.5 s only in memory, on the guess that the standby has them. The independent check lost six displayed frames
that a starved standby had dropped.

| Option | Assessment |
|---|---|
| Write partial segments once the archive is overdue | Misses a crash within 2 s of the archive's failure, which was the observed case |
| Sync each frame | Also covers a power loss, but costs 30 fsyncs a second in every show, and a slow one delays the next frames' writes |
| Append each frame to an unsynced log, always (chosen) | One more serialization on the spool's thread. A log is removed after about 2 s |

A record is a small segment file, so the log needs no second frame format. Recovered seconds go back into the cutter, since a
quick restart adds frames to the last one; before, the file of a graceful stop would have displaced those frames. The first version
could append before the directory was listed, and a stalled disk then made it recover its own log as a second that it had dropped.

In `SpoolCrashTest`, both encoders crash 0 to 4 s after the archive, and every second is bit-identical to an uninterrupted recording.

## Who backfills
Dividing seconds among holders by rank needs a takeover rule for a holder that fails. The spool instead hands out its least
recently claimed seconds, 8 MiB at a time. That divides the work, retries failures and limits the rate in one step.

## When a second is final
A report never changes, so the only protection against a short second is to wait before committing it.

- A candidate with every frame, layer and audio packet is committed as before. A healthy cluster asks no spool.
- Otherwise every holder and spool gets 800 ms to answer.
- Waiting longer for any silent encoder would hold the second of every failover until that encoder returns.
  Never waiting would commit the standby's base layer while the primary reboots with every layer on its disk. So the long
  wait, 10 minutes, applies only if the holders missed frames and no answering spool has a continuous recording with fine layers.

The first merge preferred the holder's copy on a tie. The test of a 10-minute outage then found 692 of 693 seconds
bit-identical to an uninterrupted recording: a holder that subscribes in mid-second has its first frame only in key form.
Of equal copies, the spool's is now taken.

## Results
| Fault | Before | Now |
|---|---|---|
| All archive nodes crash, pause, lose power or lose the encoders for 5 s (simulation) | 55 to 98.6% of frames | All frames, with every layer |
| All are down for 10 minutes (virtual time) | | 693 of 693 seconds, bit-identical |
| All disks are full for 130 s (real processes) | Seconds lost silently | 150 of 150 seconds |
| The only complete holder answers after 450 ms (virtual time) | 8 of 10 frames | 10 of 10 |

If the spool and the archive share a full file system, only memory remains: 512 MiB in each encoder.
