# Faults of release 6c8a6fd, and their tests

A model that had written none of the fixes went through the known wrong results, losses and leaks of that release. System tests and
scenarios ran against the release's build. Unit tests were compiled against its libraries, without their assertions on fields that it lacks.
"Absent" means that the test needs a class or an option that the release does not have, so it was not run there. "Earlier" refers to the runs in
[damaged-state](damaged-state.md), [spool](spool.md) and [replay](replay.md).

| Fault | Test | On 6c8a6fd |
|---|---|---|
| **Damaged state** | | |
| A wrong stage time or cluster time in one file spreads | `test_a_wrong_time_in_one_file_does_not_spread` | Earlier |
| A flipped bit in one etcd database | `test_a_flipped_bit_in_one_etcd_database_does_not_spread` | Earlier |
| Two damaged databases | `test_etcd_forms_again_from_one_intact_member_or_none` | Earlier |
| Files without checksums; only the damaged one is set aside | `StateFile`, `test_migrates_the_data_of_the_previous_release` | Absent |
| Random damage to each file | `test_survives_random_damage_to_each_state_file_of_each_role` | Earlier: does not reproduce |
| A name in use | `test_a_second_node_with_a_name_in_use_exits` | Earlier |
| `stage remove` and `stage add` misreport | `test_stage_remove_and_add_report_…`, `test_stage_add_fails_while_…` | Earlier |
| A changed voxel size | `test_a_changed_voxel_size_reaches_a_running_rig` | Earlier |
| **Archive** | | |
| Every node is down, paused or full | `ArchiveOutage`, `SpoolTest`, `test_backfills_a_pause_of_every_archive_node` | Earlier |
| The encoders crash too | `test_a_crash_of_every_encoder_and_archive_node_keeps_the_last_frames` | No frame of that time |
| A short segment is committed | `WaitsForTheSlowHolderOfTheOnlyCompleteCandidate` | Earlier |
| Gaps are not reported; `export` succeeds with one | `test_every_command_reports_a_gap` | Exit status 0 |
| `export` races `delete` | `test_an_export_fails_if_its_show_is_deleted_meanwhile` | Exit status 0 |
| Ctrl-C during `export` | `test_an_interrupted_export_leaves_nothing` | A directory or a hidden file remains |
| Two shows merge; off-air time is exported | `test_a_second_show_is_listed_and_exported_without_its_rehearsal` | One show |
| `-o a.wav`, and unknown extensions | `test_exports_sound_and_refuses_unknown_extensions` | A directory |
| `verify` repairs nothing | `test_verify_repairs_a_damaged_copy` | Still under-replicated |
| A crash after `delete` | `AConfirmedDeletionSurvivesAnImmediateCrashAndManifestLoss` | Earlier: only if the manifest is lost too |
| Replay is down after a restart | `SlowRestartWithThreeRecordedHoursListsWithinASecond` | Earlier |
| A rebroadcast conceals audio | `SegmentPlayer`; `ReceivesAudioBehindAQueuedImageButNotOnAStalledSocket` | A read takes longer than a decode; earlier |
| **Tickets** | | |
| One ticket plays on many devices | `test_newest_viewer_takes_the_seat_…`, `SeatExchangeTest` | No denial |
| An expired ticket plays the next show | `test_expired_ticket_lasts_until_the_end_of_its_show`, `TicketExpiryTest`, `viewer_tickets.spec.ts` | No denial |
| No revocation | `test_revocation_ends_sessions_and_survives_…` | No such command |
| `aud`; `nbf` | `test_each_denial_has_its_own_cause`; `test_admits_a_ticket_from_a_shop_whose_clock_is_ahead` | No cause; no playback |
| Several keys and CAs | `test_old_and_new_ticket_keys_and_authorities_overlap` | `up` exits |
| A public listener without TLS | `test_relay_refuses_a_public_web_listener_without_tls` | The relay runs |
| An empty relay answers `Full` | `EmptyRelayWithholdsNothingForViewersThatPlayElsewhere` | Absent |
| A hold misses a partitioned encoder and relay | `PartitionedStageTest` | Absent |
| **Playback** | | |
| A distant viewer, a distant region, an MTU of 1,200 | `viewers_far_from_relays.toml`, `relays_far_from_stage.toml`, `tunnel_mtu.toml` | 0 fps in each |
| Frames that are too old are not reported | `ReportsFramesThatAreTooOldUntilTheyAreNot`; `ReportsFramesAndViewersThatAreTooLate` | No error; absent |
| A slow audio device | `SoundLagsWhereThePictureCannotWaitForTheDevice` | 0 of 50 packets |
| Sound without cameras | `HearsSoundWhileTheCamerasAreDown` | 0 of 50 packets |
| `layer_limit` 1 is taken for saturation | `KeepsItsSecondPathWhenItsChildNeedsOnlyTheBaseLayer` | One path |
| **Files** | | |
| A stray point | `StrayPointDoesNotSetTheVoxelSize`, `StrayPointIsCountedAndDoesNotShrinkTheRecording` | `encode` chooses 128 mm voxels |
| A stray color; no colors | `ClipsAStrayColorValue…`; `WarnsOfMissingColors…` | `encode` gives black; no warning |
| CR line ends; map coordinates | `ReadsLinesThatEndInACarriageReturn`; `MapCoordinates…` | `encode` refuses both |
| Unit, up axis and position | `test_plays_a_recording_in_its_own_unit_and_orientation`, `UnitSettingAppliesToRgbdDepths` | `up` exits |
| JPEG or larger color images | `ColorImageTest` | Absent |
| A center channel reaches one ear | `CenterChannelIsEquallyLoudInBothEarsInEachChannelOrder` | Fails |
| `up` changes a port silently | `test_restarts_nodes_avoids_taken_ports_and_leaves_no_process` | Its source has no such message |
| **Instruments** | | |
| A node exits by itself | `test_node_that_exits_by_itself_fails_the_run` | Not reported |
| A viewer's `clock_step` | `test_clock_step_reaches_the_certificate_check_of_a_viewer` | No effect |
| A fair share anticipates a fade | `FairShareOfATraceDoesNotAnticipateAFade` | Fails |
| The other leniencies | The table in [strict-checks](strict-checks.md) | Absent |
