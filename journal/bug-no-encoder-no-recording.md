# Nothing is recorded without an encoder

Known L4; found in design reviews of the spool. Partly fixed.

- **Symptom.** The captures during an outage of every encoder are lost. No viewer saw them, and none was reported. `list`, `verify` and
  `export` show whole seconds of it as a gap.
- **Cause.** A frame exists only after an encoder has fused the rigs' images, and rigs store nothing.
- **Fix.** A rig that has had no clock request for 750 ms keeps its captures in memory (`CaptureBacklog`), so a healthy cluster sends no new message.
  The first encoder by name fetches them one frame at a time, encodes them on a second pipeline (`BacklogEncoder`), and spools each second
  without publishing it. The archive backfills these like any other.
- **Result.** Real processes, one run each, with both encoders killed for 5 s and later paused for 3 s. Before, 248 frames were lost. Now the reports lack 65,
  and with their [supplements](bug-final-partial-second.md) none. A viewer got 297 frames in the 10 s after the restart, against 296 before.
- **Cost.** A rig copies each image once, and uses up to 256 MiB in an outage. The encoder runs a second pipeline for up to half of the time, or a tenth
  while the live one omits layers. On an overloaded machine, 8 s of 300,000 points were still unrecorded after 40 s.
- **Still open.** The outage's first and last second are reported before the backlog arrives. Memory bounds the outage, and a rig's restart loses its part,
  after which the others' views are recorded alone. A backlog of a stage that ended during the outage waits for the next show.
- **Tests.** `BacklogEncoderTest`, `ArchiveOutage.SlowOutageOfEveryEncoderLosesNoWholeSecond`.
  `ArchiveOutage.SlowCrashOfEveryEncoderLosesNoCapture`, expected to fail.
