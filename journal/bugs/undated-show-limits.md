# A show without an exact start or end hid its lost seconds (ARCHIVE-26, T9-2a)

- **Found by:** ARCHIVE-26 by an independent tester (a model) of the archive. Another found T9-2a, and by reading that
  `initial_state = "live"` has it too.
- **Symptom:** `verify` and `export` succeeded on a fragment. ARCHIVE-26: the venue had lost its uplink, or etcd was lost, and `stage ended` ran
  while no node did. T9-2a: the spools dropped the first seconds of a stage that was live from its configuration.
- **Cause:** Only live time with exact limits could be a gap. These shows ended and began with their recording.
- **Fix:** Neither part uses a clock. (1) Three seconds after such an end are a gap until every encoder denies capturing them. A backfill moves
  that gap along. (2) Archive nodes ask the spools what they have dropped, and store a `Dropped` event for what may have been on air and is in no
  show. Those seconds divide and extend shows as recorded ones do.
- **Rejected on reading:** Letting the first encoder date the change. The loss is worst while no encoder returns, and the early time is in
  immutable events by then.
- **Cost:** One request a second from each archive node to each encoder. With an encoder down, such a show needs `--allow-gaps`, even if it is whole.
- **Still open:** The length of the missing end is unknown while the encoders are down, since no other node has it. The start of a stage that is
  live from its configuration is no gap while it waits in a spool.
- **Open:** [T5-6 at an estimated end](recording-after-estimated-end.md).
- **Tests:** `AnEstimatedEndIsAGapUntilTheEncodersReturn`, `ADroppedEndBelongsToTheShowBeforeAnEstimatedStart`,
  `ADroppedStartOfAnInitialLiveStateIsAGap`.
