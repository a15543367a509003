# The old bugs' scripts after the redesigns

The 116 reproduction scripts of earlier bugs had not run since the command log, the slots and bitstream 3. They ran once on the main branch after tiles and rewinding had landed, two cores each on a busy machine.

| Result | Scripts |
|---|---|
| Pass | 103 |
| Were already outdated, or need a build of 0.1.0 | 6 |
| Look for a file that the log replaced. Pass with that name changed | `unreadable_file`, `restore_forgets_revocations` |
| Cannot parse version 3 records. **Not adapted** | `partition_omits_frames`, `repeated_off_air_command` |
| Its viewer has no name for the new state `TOO_FAR`. `voxcast watch` on the same link is refused, and says why. It plays up to a round trip of 350 ms | `distant_viewers` |
| **A regression** | `live_5_refused_switch` |

A relay told the registrars that it had a free slot only if a viewer of the stage with the highest cap would fit. With one such stage the cluster looked full, so no refusal had a redirect, and four of twelve viewers
kept asking the full relay. b242bff6 counts at the lowest cap.
