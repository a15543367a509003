# Nothing is recorded without an encoder

Known L4; found in design reviews of the spool. Open.

- **Symptom.** The captures during an outage of every encoder are lost. No viewer saw them, and none was reported. `list`, `verify` and
  `export` show whole seconds of it as a gap.
- **Cause.** A frame exists only after an encoder has fused the rigs' images, and rigs store nothing.
- **Why it is open.** The only copy would be the raw images, at over 100 times the archive's rate, and a spare encoder would have to
  encode them later ([spool.md](../spool.md)). One attempt at that failed.
- **Test.** `ArchiveOutage.SlowCrashOfEveryEncoderLosesNoCapture`, expected to fail.

## A failed attempt

In commits 6c41f76 and 426dac8, each rig kept 256 MiB of captures, which an encoder recorded afterwards. That saved 183 of 248 frames in an outage of
8 s, and the rest as supplements. An independent tester (a model) then found:

- T17-1: A restarted encoder recorded one cut-off rig's captures, which replaced the three views that another encoder had spooled.
- T17-2: A rehearsal was exported as on air, since an estimated change time is safe only while nothing after it is recorded.
- T17-4: Rigs that reconnected late lost their captures, and the gap closed without them.

These are wrong recordings in place of a visible gap, so the attempt was undone. Another needs a merge that ranks frames by their views.
The tester also found (T17-3) that the lost time was no gap if the stage went live from `ended` while no encoder ran. That is
[fixed](start-without-encoder.md) for outages of under five minutes.
