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

## Before release 0.3.0

All 116 were selected again, at `d31b11eb`, on two or four cores each of a machine with a load of 40 to 120. Adapted copies and repeats ran at about `c5bd7bf6`, at real-time priority.

| Result | Scripts |
|---|---|
| Pass unchanged | 101, with `live_5_refused_switch` |
| Pass once adapted | 8: the two with another file name; the two that parse records; `distant_viewers`, which now excuses a viewer that is refused as `too_far`; `archive_lag_not_reported` with `--allow-gaps`; `reused_relay_address` with two encoders; `ca_replacement_loses_enrolled_relays` with the documented new issuer |
| Failed once, and passed one repeat at real-time priority | 3: `no_capacity_without_alarm` and `etcd_loss_interrupts_show` stopped at a timeout of etcd. `ice_pair_switch` showed its symptom, four connections, while its control had two instead of one. Load is the likely cause, and is not proven |
| Stop at the correct behavior | 2: `init` refuses to overwrite a key, and `display_1` gets no late frame, and so none |
| **Not run:** need a build of 0.1.0 | 2: `downgrade_resets_stages`, `old_backup_restores_deleted_show` |
