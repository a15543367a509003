# Nothing is recorded without an encoder

Known L4; found in design reviews of the spool. Open.

- **Symptom.** The captures during an outage of every encoder are lost. No viewer saw them, and none was reported. `list`, `verify` and
  `export` show whole seconds of it as a gap.
- **Cause.** A frame exists only after an encoder has fused the rigs' images, and rigs store nothing.
- **Why it is open.** The only copy would be the raw images, at over 100 times the archive's rate, and a spare encoder would have to
  encode them later ([spool.md](spool.md)). That is a new subsystem, and was not attempted.
- **Test.** `ArchiveOutage.SlowCrashOfEveryEncoderLosesNoCapture`, expected to fail.
