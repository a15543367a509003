# Review of changed tests

By an independent reviewer (a model), who wrote none of the changes. The question for each was whether the replacement is as strict
as the old test. The first three sections each had another such reviewer. The restorations of the first two have had no further review. Figures are simulated unless stated.

## Changes from c978299a to e37e618f

By another independent reviewer (a model), from reading alone. No assertion that passed on b06797da was removed or loosened.

| Test | Change | Verdict |
|---|---|---|
| `EvictionDetector` | Only a pong on the last media connection cancels a refusal | **More lenient than on b06797da,** and accepted: it needs an admitted session whose relay has no frames. Seed 940153 passes through this, not through a product fix |
| Tests of T22-3, T22-4, T23-1, T24-1, T24-2, T25-1 and one case of T29-2 | Expected failures, since their fixes were undone | As on b06797da, or new. The marker of `BaseLayersThatExceedTheCapacity…` covers several checks, so it shows only that one fails |
| `FrameRateLimiterTest`, `HiddenExcessTrackerTest`, two tests of the peer-state route | Deleted with their code | None was on b06797da |
| `ANewerLogOnAFullDiskCountsAsNewerData`; the enrollment restart | No longer an expected failure; checks a viewer again | Stricter |

## Changes from a86c666 to c978299

Reviewed by an independent tester (a model), from the diff alone: no mutation was built. Twelve test files lose or replace lines; the other changes to tests only add.
No existing scenario file, criterion or browser test changed.

| Test | Change | Verdict |
|---|---|---|
| `EvictionDetector` (37b9695a) | A pong of an admitted session whose relay has no frames cancels a refusal | **Weaker.** Right for a refused trial while no relay has frames, as in seed 940153. But the pong may come from *any* admitted session: a viewer that the relays with frames close or refuse now passes while it holds a session on an isolated relay. It could require the connection that last carried media. The client's own count, and `recovery_max_ms` after a fault, remain. `docs/scenarios.md` does not give the new rule |
| `KnownSeeds` 771766 and 1100 | The rows are unchanged; 771766 needs the new detector since 00f6c052 | **Weaker.** [Their bug](bugs/trials-on-isolated-relays.md) was `Full` for admitted viewers while every relay was cut off, which the detector now excuses if the primary answers. That answer occurs in 771766 again. Only `ViewerKeepsOneReservationWhileAllRelaysAreIsolated` is sure to guard that fix |
| `KnownSeeds` 940153 | New; first an expected failure, then a pass | Accepted. The detector's change alone made it pass; the product was not fixed |
| `KnownSeeds` 940154, 940163 and 69; `family` | New expected failures | Stricter: none ran before. No earlier row, and no entry of `expected_file_failures`, was removed or widened |
| `AStageNeverStepsBackAndAnEncoderRestoresIt` (ae285b99) | The added stage has `show = {4 s, 4 s}` | As strict: both comparisons still cover whole records, and the boundary must now survive the restore. The record is also the input, so only `AddingAStageStartsAShow` shows that the store sets it. `AddingAStageEndsNoRestoredShowThatLacksABoundary` covers the old input's restore |
| `ARelayWithAnEmptyDiskGetsEveryRevocationDuringARestore`, `RigsThatStartDuringADelayAgreeAfterItEnds`, `test_a_node_that_restarts_without_dns_reaches_the_others` | No longer expected failures | Stricter, with the same limits. The DNS test now waits for the address file before its kill |
| `AHoldFromAPeerReachesARebuiltStore`, `AnInitialOffAirStateDoesNotUndoALiveStateFromBeforeARebuild` | No longer expected failures; more roles and states | Stricter |
| `TheNewestLogOutlastsFullDisks` | No longer an expected failure; the input gains `is_disk_unwritable` | Accepted, but the input changed: the old one would still give up the newest log, which `AMemberThatFailsOnAWritableDiskGivesUpEvenTheNewestLog` now requires. The new one fits the test's name |
| `RevocationCatchUpTest`, `count_padding_packets`, `StageControlTest` | Fixtures gain a parameter | As strict: the defaults are the old values, and `receive_rate` equals `send_rate` |
| `NegativeFrameNumbersPrecedeZero` | Three lists are removed | As strict: one moved verbatim, and `SignedFrameNumbersAreOrderedInEveryFormat` covers the forms of the other two, except two signed takes in one directory (`take1…`, `take2…`; it has `a_take1…`, `b_take1…`) |
| `SavesTheLongestRevocationListOnAFullDisk` | The disk has 16 MiB instead of 20 | At least as strict |
| `test_relay_restarts_without_control_nodes_and_applies_their_late_answer` | Replaced by `test_silent_control_nodes_delay_neither_a_restart_nor_new_keys` | **Weaker,** with the removal of background enrollment (5e53ba71): new keys are required only if a control node answers at the start. The test also lost its final `watch`, so it no longer shows that the restarted relay serves a viewer |
| `test_relay_uses_the_certificate_of_a_late_answer` | Deleted | Accepted: its mechanism is deleted |
| `test_each_line_of_a_saved_list_is_revoked` | A second byte order mark | Stricter |
| `merge_run_record` | Two diagnostics are added instead of taking the maximum | As strict: no criterion reads a diagnostic |

### Restored after this review

By a developer (a model), with no further review.

| Test | Restoration | Check |
|---|---|---|
| `EvictionDetector` | Only a pong of the still admitted connection that last carried media cancels a refusal. `docs/scenarios.md` gives the rule. The fixture `refuse_trial` now delivers media on that connection | Two new tests fail with the earlier rule. `KnownSeeds` and `ScenarioFiles` keep their results |
| `KnownSeeds` 771766 and 1100 | The rows stay. The remaining refusals [harmed no viewer](bugs/trials-on-isolated-relays.md#refusals-that-remain) in the traced runs | Without the first part of their fix, both seeds and the unit test still fail. Without the second part, none did, so it has a new unit test |
| `test_silent_control_nodes_delay_neither_a_restart_nor_new_keys` | The final `watch` is back, with its limit of 20 s | It passes. New keys are still required only if a control node answers at the start |

Later, [the fix of T25-1 was undone](bugs/earlier-move-oversells.md). Its tests are expected failures with the same inputs and limits, and `HiddenExcessTrackerTest` was deleted with its class.

## Changes from 585aa03 to a86c666

The verdicts come from reading each commit's changes. Only the restored and added tests were run, without mutations. No existing scenario file or baseline changed.

| Test | Change | Verdict |
|---|---|---|
| `DistantViewerMovesToARelay…` | A delay of 136 ms, not 140 | **Weaker, and it hid [a bug](bugs/viewer-stays-on-late-relay.md).** The old input fails; **restored** as the expected failure DISTANCE-2 |
| `DistantRelaysOfTheSameRegionDoNotNarrowTheSearch` | Deleted | Weaker; **restored,** and passes |
| `SavesTheLongestRevocationListOnAFullDisk` | A disk of 20 MiB, not the documented 16 | Weaker; **restored,** and passes |
| `SlowOutageOfEveryEncoderLosesNoWholeSecond`, backlog_encoder_test.cpp | Deleted with the reverted fix of L4 | L4's remaining test had no pause or partition, so the first is **restored** as an expected failure |
| `base_layer_fps_min` | Disk faults excuse no low frame rate | Stricter: it only adds windows. Seeds 30401 and 900183 pass because the criterion now has a value, not through a fix |
| Playback metrics | Omit a `stage_hold` and 2 s after it | As strict: no earlier scenario has one, and `hold_duration_max_ms` bounds it |
| `SlowSharedLinksAreNoWorseThanTheBaseline` | No CHURN-1 marker; the cap of 3% stays | Stricter, but it passes only because six seeds vary widely. CHURN-1 keeps its other expected failure |
| `KnownSeeds` | 30401, 30508, 771619, 771765, 900183 and 910002 must pass; 910046 is a new expected failure | Stricter; no seed was removed. 30508 and 910002 pass by timing. Seed 2018 of `sold_out_starved_failover` passed briefly, and fails as before. **Added** 940153, an eviction, as an expected failure |
| `shallow_link_near_capacity` | The expected failure is seed 4, not 6 | As strict: seed 6 stays and must pass, though only by timing |
| `SavesAFileThatOutgrowsItsReserve` (T11-4) | Replaced by `CacheFiles` and `KeepsAReserveThatIsTooSmall…` | Accepted: they require the hold and all 20,000 revocations on a full disk. On a disk too small for the reserve, revocations are still not saved |
| `AnEstimatedLiveStateOutranksACopyWhoseTimeLeads…` (T9-8) | Moved to `StoreRebuildTest`, and passes | Stricter for commands with a version. **Still weaker** for a state without one (of 0.1.0, or from a peer): the remaining expected failure has another trigger |
| `ALostRecordSurvivesRestartsUntilItIsRestored` | A new store gets the hold before the cluster time starts | As strict: an exact count. The old assertion required T11-1 |
| Five `StageHistory` tests | A show with an estimated end is 3 s longer | As strict: exact ranges, and the next show's start is unchanged |
| `AppliesNoBoundToAnotherStream` | Another sender's stream | Accepted: the old assertion required T12-2. New tests check the inherited value, and that bounds contain the true offset |
| `ARebroadcastReadsEveryBucketAfterEtcdHasFailed` | Off air by the segments' marks, not the history | As strict: the same assertions. A hold in the history is no longer read |
| `SpoolTest`'s file counts | Ignore `released-seconds` | As strict for every other file |
| `ControlServiceTest`, `TheFirstReleaseReadsTheMembershipFile`, removed expected-failure markers | New fields; the production writer; the same or more assertions | Stricter |
| `AMemberThatCannotStartOnAFullDiskKeepsItsData` | Replaced by the expected failure T22-1 after a revert | Its input could not tell a full disk from damage. [The later fix](bugs/full-disk-quarantines-etcd.md) marks the disks as full, and keeps the assertion |
| `DelayThatBecomesOneWayAtAnEqualRoundTripMovesNoClock` | The expected failure T16-7 again, after a revert | The same input and limit |
| Other fixtures and helpers; the restorations of 585aa03 | No loosened assertion | As strict; stricter |

Each expected failure has a row in the README's known issues, and each row but ARENA-1 names one. T20-1, the slow etcd of H4 and the five minutes of L4 have no
test of their own.

## Changes from d261dba to 585aa03

The verdicts come from reading the changes. Only the restorations were run, without mutations.

| Test | Change | Verdict |
|---|---|---|
| `SlowSharedLinksAreNoWorseThanTheBaseline` | The churn's bad seconds are an expected failure (CHURN-1) | Weaker: the comparison passed on d261dba and then failed, at 2.5%. The change excused any value, so a cap of 3% was added. The marker has since been **removed** |
| `ClockErrorTest`'s network | A shorter delay no longer reorders a rig's messages | Right for TCP, but easier; **restored** for every test but the new `RandomClockFaultTest`. With reordering, 5 of its author's 3,000 seeds failed, and four were not traced |
| `recovery_max_ms` | Excludes a later outage of all relays or encoders | Looser, and accepted: no recovery is possible then, and the times before and after it add up. `sweep_5480` passes for this reason, not through a fix |
| `KnownSeeds` | Eight runs must now pass; two new seeds are expected failures | Stricter. Several pass only by timing, and seed 2018 of `sold_out_starved_failover` is a new failure |
| `DisplayGateTest`, `FrameExchangeTest` | Deadlines are 14 ms later | As strict: the 14 ms moved from the gate's margin into the clock bound, and the limit on true ages is unchanged |
| `ViewerClockTest`'s steps, `CaptureOffsetBoundTest` | Deleted with their interfaces | `ClockChangeTest` checks steps, lost reports, new connections and other relays on true ages. **Still weaker:** no test requires a bound within 20 ms after a step, and only random faults step a standby |
| `DistantStandbyWidensNoBoundOfAnOldViewer` | A negative bound, not one under 10 ms | Stricter |
| `ACutOffPrimaryLosesNoLayer…` (L5) | The report and its supplement have every layer | Weaker: the old expected failure required them in the report. Since **restored** as `TheReportHasTheLayersOfACutOffPrimary` |
| `AnEstimatedStartIsAfterAGap…` (ARCHIVE-26) | The change has a correct wall time; both shows are compared | A stricter assertion on an **easier input** |
| `AdmitsNoViewerBeforeItHasTheCurrentList` (S1) | Replaced by `ARelayWithAnOldDiskSendsARevokedTicketNoFrame` | Stricter on frames, with loss and a full list. **Still weaker** on admission, which precedes the denial. A publisher of 0.1.0 now has its own expected failure |
| `ACertificateAllowsOnlyItsOwnRecord` | An archive node gets 403 only after `finish_restore` | **Still weaker,** as is the product since OPERATOR-4. It is part of S6, whose expected failure uses only an encoder's key |
| `RevocationEndsSessionsAndTokens…` | Moved; the revocation is signed | The same assertions. Relays no longer accept an unsigned one from each other (S9) |
| `test_etcd_tolerates_a_failure_after_two_peer_addresses…` | No expected failure; waits for three ready nodes, not one | Stricter, but a failure before all are ready is not covered |
| `test_a_lone_control_node_takes_no_change…` | Ends at the node's refusal, not after 30 s | As strict until then, and checks the reason |
| `SlowQueueDoesNotUseUpTheHandshakeTimeout` | The hello is sent as the work starts | As strict: the same thread reads it only after the work |
| `SkipsFramesEvenlyOnlyForTheRelaysAllowance`; `SharedLinkTest` | The bytes sent, not 0; the measured round trip, not 40 ms | As strict: the same assertions on consistent inputs |
| `FollowsAChangeOfTheFrameRate`; tests of T5-6, W6, FILE-TRAVEL and LIVE-13, -14, -15 and -17 | Two runs of 3; no expected failures | Stricter |
| Other fixtures and extracted helpers | No changed assertion | As strict |
| The first reviewer's restorations (699b74d) | More criteria, lower limits, older baseline rows | Stricter. The restored `viewers_far_from_relays` row has fewer bad seconds, but 14% failed runs, not 10% |
| `TimebaseTest`'s `rig_count` | Defaults to the earlier 3 | As strict |
| `FindsARelayThatNeedsASecondToSubscribe` | An outage of 1,350 ms, not 1,400 | Weaker; **restored.** Both now pass |

## Changes from d0219de to d261dba

| Test | Change | Verdict |
|---|---|---|
| `SlowSharedLinksAreNoWorseThanTheBaseline` | A conditional expected failure, and a cap of 2.5% | **Weaker; restored.** The unmodified test passes, but only because six seeds vary widely, so unrelated changes can make it fail. On 24 seeds, `shared_link_churn` has 1.8% bad seconds on d0219de and 2.3% with the clock bound, against the baseline's 0.8%. `SlowChurnHasNoMoreBadSecondsThanTheBaseline` is the strict expected failure |
| `gate_baseline.json` | Rows of 3673ebd | Every row is from one of the two earlier files. By the mean of bad seconds plus three standard errors, only `viewers_far_from_relays` was looser than in d0219de (25.0% against 18.9%); **restored.** Four rows have more failures, which the gate no longer accepts anyway |
| `ScenarioFiles`, `KnownSeeds` | Run every file under `scenarios/` | Stricter. Of `tests/promises/scenarios`, only `make gate` runs most: `distant_region` passed on d0219de and now fails, so it is an expected failure too |
| `TimebaseTest` | Assertions on the error bound left with that bound | **Weaker; restored.** Nothing covered drift that a queue hides: `DisplaysNoLateFrameWhileAGrowingQueueHidesDrift` does, on true ages. Removing the periodic save passed every `TimebaseTest`: the crash test now has a run of 25 s |
| `SpoolTest`, file counts | Only `spool/` | Weaker; **restored** for every file but `dropped-seconds` and the later `released-seconds` |
| `SpoolTest`, lost primary | `node remove` replaces a wait of 10 minutes | Not equivalent: the old test required the timeout that lost layers. The assertions are the same, and `SlowReturnOfThePrimaryLosesNoLayer` covers the wait. Those seconds now need an operator |
| `AudioDelayLineTest` | `.value_or(time)` | Weaker, since a click in a withheld block counted; **restored** |
| `ControlServiceTest` | Expected records have a history | Stricter: whole records are still compared |
| `GatewayTest` | No 409 for a second name at one address | As strict. That node cannot answer the other's request, and two new tests check that it receives none |
| `test_membership.py` | `stage remove` exits 1 while nodes are unreachable | Stricter: the status is asserted, and a repeat must succeed |
| `test_recording.py`, `dashboard.spec.ts`, `player.spec.ts` | Other waits | As strict: no assertion changed |
| `ViewerSenderTest`, lost feedback | Media for 25 s, not 5 s and then none | The earlier, stricter promise |
| `test_drain.py`; fixtures and signatures in seven other files | A new limit; no changed assertion | Stricter; as strict |

## New expected failures

On commit 3ee1bed, each run was repeated without the relay's share of the clock bound, and with the product unchanged but a shorter path: a last hop
of 20-60 ms instead of 120-160 ms, or for `downloads`, a far region at 5 ms instead of 40. All four runs now pass in `KnownSeeds`.

| Run | Fails | Without the relay's bound | Shorter path | Verdict |
|---|---|---|---|---|
| 5379 | 12.5 fps | Passes | Passes | The distance limit |
| 771619 | 0 fps | 1 fps | Passes | Distance, but not the relay's bound alone. It also failed with the far region at 50 ms, where no viewer's own region is beyond the limit; failover to another region is the likely cause |
| 1100 | Recovery in 2,029 ms | 2,460 ms | Passes | **Not the bound alone:** it failed before. The commits before and after this one gave 11.5 and 12 fps, so both criteria stay listed |
| `downloads` 771023 | 0 fps, behind a download | Passes | Passes | The time that the bound takes from a queue, far inside 290 ms. Of 16 fresh seeds, 2 fail with and without it |

**None of these runs evicts.** Drafts of the fix did, for a cause that was not traced, and the entries of 1100 and 5379 still excused evictions. They no longer do.
With the far region at 75 and 90 ms, neither seed evicts. The three distant files now fail at any frame rate, so `relays_near_distance_limit.toml` requires
playback at 120 ms. At 130 ms, only 60% of the seconds are good.

## Mutations of the fixes

| Fix | Mutation | Failing test |
|---|---|---|
| DISPLAY-1 | The encoder ignores the rigs' bound; the relay reports none; node hops, or the viewer's hop, count as symmetric | `DisplaysNoLateFrameAndSaysWhy`, on those hops |
| | The viewer doubles its bound | `DisplaysFramesThatAreProvablyInTime` |
| LIVE-7 | An uncertain rig, encoder or relay is kept | One `ClockErrorTest` each |
| | The timebase keeps its first source | `NodesStayTogetherWhileTheReferenceHasASlowLink` |
| LIVE-6 | One estimator for all relays | `IgnoresTheTimeOfStandbysWithAnotherTimebase` |
| | No wait without a quorum; the encoder's own wall clock | `NodesThatRestartInsideAPartitionDoNotMoveTheCluster` |
| ARCHIVE-6 | An encoder that lists no other node starts | `NewEncoderWithAnIncompleteMembershipDoesNotMoveTheCluster` |
| ARCHIVE-8 | No write before the start; no wait for it; no periodic save | `RigsRepeatNoTimeAfterACrashOfAllNodesAtAnyMoment` |
| | No deadline for the write | `RigStartsDespiteAStalledDisk` |
| CLIENT-2 | `alignClock()` does nothing | `clock.spec.ts` |
| | The worker does not call it | **None in `clock.spec.ts`.** A new browser test in `viewer.spec.ts` fails |

`SlowLinkOfTheReferenceWidensNoViewersBound` failed under none of these: the mechanism that it guards against is deleted.

## Earlier changes

| Change | Verdict |
|---|---|
| `recovery_max_ms` left eight files (X5) | As strict: it had no value there. `rig_faults` and `cellular_rate_drop` now require a limit on freezes |
| 16 addresses; Chromium's priority; ignored connection errors (X6) | Accepted, as in the [design review](design-review.md). No test joins with three addresses |
| The browser's P2 check starts from the animation callback (X6) | **Still weaker** for a callback over 17 ms. The old check failed on preemption; only the load test and the independent check have it |
| The deleted sweep (X7) | **Restored** as `sweep_1066`, `sweep_5276` and `sweep_5480`. d0219de fails the last two, and `sweep_5276` is still an expected failure. The generator's exclusions remain |
| The 1% cap counts only frames without a reference (X8) | **Weaker:** a sender that omitted every color track passed. **Restored** for all frames with a color error over 40; those with their track reach 34. Two real runs had 2 such frames in about 7,000. Each cap now has a mutation |
| Coarse color limits; 25% of frames without a reference (X8) | Accepted: those frames still get the source check. The two runs had 1.2% and 1.3% |
| Simulated costs (X9), the starved encoder and drifting cameras (X16) | **Still easier,** and not measured again. Only real runs are evidence of CPU behavior |
| Two-voxel frames at 38 dB (X10); the fading link's 300 ms, and `sold_out.toml`'s join answers until 38 s (X16) | **Restored:** 45 dB, 200 ms and the whole run pass |
| `UsesTheDeadlineOfAViewerWithASmallClockErrorOnALongPath` (X10) | **Restored** on the whole sender. No other `ViewerSenderTest` fails without that rule |
| No bound on a layer's byte step (X10) | Restored at 1.9, but **still weaker** for rungs 3 and 6, which measure 5.0 and 2.5 |
| `JitterAtAHighFrameRate…`; over 0 repairs (X10) | As strict: the controller no longer takes a frame rate, and parity replaces repairs, with over 100 losses required |
| The effort controller's limits (X10); 24 viewers in `sold_out_sleepers` (X16) | **Still looser,** with their policies. That run admits 21, so 20 would fail |
| Enrollment (X11) | **Still no test** of a viewer with a choice, since any stall may rightly move it. It stayed in 8 of 8 real runs |
| Missing criteria (X12) | **Added:** a frame rate in `redundant_trials_fill_link`, and in `downloads`, order, evictions and the deep buffer's frame rate between downloads. None is possible during the outages of `lte_traces`, or behind a queue of 560 ms |
| The recovery clock during a pause, a reseeded file and a withdrawn one (X16) | Not checked again; see the design review |

## Slices, slots, the governor and the command log (since `56fe1517`)
A reviewer (a model) that wrote none of it ran the old cases on the new code. It restored `reserve_tracker`'s start-up cases, silent viewers' seats, the header bound for 16 slices,
slices of 9,000 voxels, and the governor's load tolerance and recovery time. These are weaker than before, and the old case fails:

| Test | Old case on the new code |
|---|---|
| `SlicesOpenNoSeamsInPredictedGeometry` | 3,852 of 52,230 predicted positions differ from an unsliced frame's. It now bounds the holes, which are 3% more near cuts |
| `EachRungAddsABoundedShareOfBytes` | A factor of 2.62 against 2.6. It now counts layer 4 in the lower size |
| `WithholdsFineSlices…` | One slice in view lacks its top layer, and one beside the view has it |
| `RestoresDetailSoon…`, and the governor's lag bounds | Two layers are shed instead of one, and the lag is two frames instead of one |
| `ViewersThatFailOver…` | Three admissions instead of none; the test now follows the slots |
| `RelayOfALargeCluster…` | Lost its case of a demotion without a resumption |
| Two tests of `MembershipView` withholding the time | Deleted with that mechanism |

`store_rebuild_test`'s 37 cases were compared with their successors by name only. SLOT-1 and BACKUP-1 are new tests that are expected failures.

Suspicions that were not confirmed: `covered_runs` grows without a bound; over 512 commands in one show may lose its boundary; a replacement machine's load discards the holds
inside checkpoints; a partition with an encoder on each side resells the slots of closed sessions.

## Tiles, rewind, the API and one measure of overload (since `7e0a01a5`)

A reviewer (a model) that wrote none of it read every hunk that removes or changes a line of an existing test, up to `3cbcaa40`. No scenario file, seed, fixture or baseline changed,
and no test became an expected failure. BACKUP-1 and CPU-2 are required again.

| Change | Verdict |
|---|---|
| The governor's two bounds on lag became bounds on the backlog | **Restored** beside them; both pass |
| `RestoresDetailSoonAfterAnIsolatedOverload` has a load of 1 instead of 2 | **Weaker, and the old case fails:** three layers are shed, and all are back after 26 frames instead of 4. That is the cost of returning layers one by one. The old load is back as `RestoresDetailWithinASecond…`, with a bound of 1 s |
| Two tests of shedding after hellos were deleted with that rule | **Weaker in time:** a failover shed all detail in the first saturated sample, and its successor allows 400 ms. The stall and the idle thread keep a case each; `test_relay_cpu.py` now requires the recovery |
| `ViewersThatFailOver…` is split in two | As strict: the same total of slots, and none is sold while the moved viewers' relay is down. It no longer says which relay sells them |
| `ArchiveDegraded` follows `lacks_copies` instead of `is_caught_up` | A deliberate change, with a test of each. A node that never catches up and finds no missing copy raises no such alarm |
| `EachSliceHasExactlyOneRung` lost its case with a filter | Accepted: only tests used `SliceFilter` |
| The wire format's examples have the new fields | As strict |
| The dashboard's routes; 401 for 403; disabled buttons for a read-only token | As strict: a direct request still checks the server's refusal |
| Audio from every fake relay; `SessionSummary`; the payload check of `TestSession`, which tile tests replace with a decoder | No existing assertion changed |

Nine `*Rebroadcast*` tests and `AcceptsIdenticalReplay` failed on main. Both causes were fixed in the product, and the tests are unchanged.

### Checks on local clusters

| Subject | Result |
|---|---|
| A hold, live, rewound and in `.vxc` and static exports, with cues sent in it and delayed into it | No frame or cue of the hold; `--include-off-air` has them |
| Three holds on a stage with four tiles | No frame of a hold, live or rewound. Both exports omit them and decode |
| Expired, expiring, early, revoked and other stages' tickets, and a second seat, after the show; `rewind = false`; a rehearsal | Each is refused with its cause |
| A live show deleted while a relay caches it; a hold while every archive node is paused | No deleted second and no frame or cue of the hold |
| `render` of a show with holds | 7.6 s of pictures and sound, as long as the on-air sound of `export` |
| About 50 bad API requests, scopes, and a formula as a ticket id in CSV | Clear refusals; text stays text |
| **Leak, fixed:** `hold` after `ended` | Relays kept serving the previous show, although the next had begun |
| **Leak, fixed:** `ended` and `live` within one second | The new show's rewind began with up to a second of the previous one. An export of the new show still has that second, since the archive assigns whole seconds to shows |

Every option and identifier that the docs of 0.2.0 name, and that the sources had at `7e0a01a5`, is still in them. Those docs name no `/api` route.

## `downloads` seed 771008 became an expected failure
It has `cross_traffic`, and fails as the README's F1 says: the download's queue passes the deadline while only base layers are sent. The padding that prevented this is deleted, which may add such marks. But the seed
still passed after that deletion, and a bisection shows that faster backbone pacing (5e566d39) flipped it. Of seeds 771000 to 771059, 8 failed at 7e0a01a5, 11 fail now, and 7 without that pacing. Reverting the pacing
failed `download_near_deadline` seed 2001 and `Gate.SlowChurn` instead, and cost 3 ms at each hop, so it stays.

`Gate.SlowChurn` passes on its four seeds, but seeds 101 to 120 average 1.5% bad seconds at 7e0a01a5 and 1.7% shortly before 4ab9133a, against the baseline's 0.8%. That regression is older than these changes, and is not fixed.

## `test_an_interrupted_export_leaves_nothing` was wrong
It failed in two of three whole runs. The first guess, a passing gap at the live end, was wrong: the missing second was the one that the test corrupts. Three corrupt copies prove a loss, so the export
fails at once instead of retrying, and the test passed only if a poll saw the output open before that. With a 2 s delay before the check, the export had exited in 2 of 2 runs. The test now replaces the
files with directories, a read error that is retried; with the same delay it passed in 9 of 9 cases. Its assertions and timeouts are unchanged, and an independent review of the code accepted it.

## The other files that lost most lines (since `d6630fb3`)

A reviewer (a model) that wrote none of it compared each removed case with today's tests.

| File | What left | Verdict |
|---|---|---|
| `distribute.py` | Code, now in `host_layout.py` and `host_nodes.py` | It is no test, and never had one |
| `stage_order_test` | A second restore had to change nothing, or a node would repeat its request forever | **Weaker; restored:** the log's end must not move in a node's next second. Both properties and their 150 seeds are unchanged, except that a removed stage has no expected frame rate |
| `recorded_quality_test`, `thread_pool_test` | The files moved | Every case is kept; the pool's run with three spin durations |
| `state_file_writer_test` | Three cases of a full disk, with the writer's reserve | As strict: `log_file_test` has each for the files that now hold a reserve |
| `overflow_policy_test` | All, with the padding | Nothing applies |
| `chunk_index_test` | All, with that class | `OneMissedRevocationOfALongListTakesOnePage` has its purpose, and `DetectsDamageToAnyByte…` the damage on disk |
| `utilization_meter_test` | Its one case, with `SaturationDetector` | `AdmitsHellosGraduallyAfterALag` has it for the governor |
| `downgrade_test` | All, with the members that 0.1.0 reads | Nothing applies: no earlier release opens the log, and the changelog says so |
| `reverse_connector_test` | The notice of unsigned peers, with the code for 0.1.0's nodes | Nothing applies |
| `seat_exchange_test`, `seat_registry_test` | Fixtures | Stricter: all cases are kept, and the traffic's bound fell from 40,000 to 2,000 bytes |
| `byte_budget_test` | Headroom under jitter; an expected failure | As strict: `capacity_forecast_test` has the three cases, and the marked test is required |
| `playout_delay_test` | Fixtures | As strict: all three cases are kept. The steady margin is a new design's |
| `cpu_governor_test` | A stall shed all detail once; all frames returned after one sample with idle time | The first is reversed by design. The second had become a loop without a bound; **its author restored one**, of two samples after the backlog |

## etcd's recovery (`7a6add0e`)

Accepted. The appended record has etcd's framing and running CRC, and is written only behind an intact last record while etcd is stopped. It needs no `fsync` of its own, since etcd syncs that file before it
accepts a write. On real processes, every process was killed just after `stage hold` had returned, and all disks but one control node's were erased: the hold survived 12 of 12 runs, four for each survivor. That
was not run without the commit, so it does not show how often the record was needed.

- A log that ends with a torn record is left as it is, so a power cut can still lose the last confirmed entry. T33-2 stays.
- An entry that was never confirmed is committed too, as it would be after an election. A `stage live` that failed as the quorum was lost can therefore take effect at a later recovery. This was not reproduced.

## Changes since `a6c2e31f`

| Change | Verdict |
|---|---|
| `ExecutorUseTest` expects two parallel passes instead of one | As strict: the trunk has a pass of its own now, and the count is still exact |
| The marks of `KnownSeeds` and `ScenarioFiles` have bounds | Stricter. That commit changed no seed, and gave no run a mark or a failing metric |
| `HeapReserveTest` on TCMalloc | Stricter: the same fraction, and an earlier buffer must stay intact |
| The last tile of a frame wakes `TestSession`'s sender | As strict: the relay does so now |
| `test_relay_cpu.py` runs its load test at a higher priority | Accepted: no scenario or limit changed. On a busy machine only the load generator had kept its cores, so a run was valid with a starved relay |
| **`download_near_deadline` seed 2001 is an expected failure again,** bounded at 5 fps | **Weaker.** It was required and passed at `a6c2e31f`. The padding's deletion may add such marks, but [did not cause this one](bugs/download-queue.md). It was marked in 0.2.0, and its author measured fewer failures on 40 seeds than before |
| Batched rewind requests, `share_content()`, new fixtures' options, a blank line in a list of tickets, the player's example of 0.2.0 | No assertion changed, or one was added |
