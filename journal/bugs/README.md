# Bugs

One entry for each bug: its cause, its fix and the fixes that failed. The open ones are the [known issues](../../docs/known-issues.md).

| Entry | Subject |
|---|---|
| [added-stage-has-no-boundary](added-stage-has-no-boundary.md) | An expired ticket played a stage that was added on air (T29-2) |
| [addition-ends-restored-show](addition-ends-restored-show.md) | `stage add` on a rebuilt etcd denied a restored show's viewers (T32-4) |
| [anonymous-cpu](anonymous-cpu.md) | TLS hellos below the rate limit saturated a relay (ACCESS-10) |
| [apostrophe-in-stage-name](apostrophe-in-stage-name.md) | An apostrophe in a stage name gave invalid TOML (T20-7) |
| [arena-late-seconds](arena-late-seconds.md) | The arena's late seconds, and a viewer at 3 fps (ARENA-1) |
| [asset-copies](asset-copies.md) | Anonymous downloads took gigabytes of a relay's memory (ACCESS-3) |
| [audio-beyond-declared-length](audio-beyond-declared-length.md) | Sound beyond a header's length did not play (T31-4, narrowed) |
| [audio-file-length](audio-file-length.md) | Audio files were silent or looped early |
| [backbone-queue](backbone-queue.md) | LIVE-10: the backbone's own queue made the base layer too old |
| [below-base-bursts](below-base-bursts.md) | Late rig images in the harness scored correct frames as below base quality |
| [blackout-without-alarm](blackout-without-alarm.md) | No alarm during a blackout |
| [blocked-port-slows-failover](blocked-port-slows-failover.md) | A blocked port slowed a failover (T19-1) |
| [browser-clock-origin](browser-clock-origin.md) | A browser showed nothing after its wall clock stepped back |
| [browser-websocket-delays](browser-websocket-delays.md) | Browsers delay WebSocket handshakes (T20-1; T20-4 is open) |
| [camera-rate-tie](camera-rate-tie.md) | Cameras at 1.5 or 2.5 times the stage's rate gave double images (T8-4) |
| [camera-stall-selects-encoder](camera-stall-selects-encoder.md) | T8-7: a camera's stalls kept a relay on the encoder that lacked it |
| [capacity-units](capacity-units.md) | LIVE-8: relay restarts oversold a stage with a small cap |
| [certificate-lifecycle](certificate-lifecycle.md) | Certificates and keys were lost or misreported (ACCESS-4, 9, 12, OPERATOR-9, 14, 26) |
| [command-equals-configuration](command-equals-configuration.md) | Commands that matched the configuration were undone after a loss of etcd (T13-2) |
| [command-order](command-order.md) | Older records undid commands on a rebuilt etcd (T9-8, T13-2, T16-2) |
| [command-without-cluster-time](command-without-cluster-time.md) | A stage command while no node ran split a show (ARCHIVE-26) |
| [control-key-deletes-seconds](control-key-deletes-seconds.md) | A control node's key could delete spooled and archived seconds (S7) |
| [control-node-behind-nat](control-node-behind-nat.md) | A restarted control node behind NAT never became ready (T10-3) |
| [damaged-backup-file](damaged-backup-file.md) | One damaged file in a backup made a show unexportable |
| [dashboard-loses-go-live](dashboard-loses-go-live.md) | The dashboard lost a Go live that followed its own Hold (T10-5) |
| [dashboard-refuses-hold](dashboard-refuses-hold.md) | The dashboard refused a Hold after its own Go live (T8-1) |
| [deep-buffer-near-base-rate](deep-buffer-near-base-rate.md) | No picture behind a deep buffer near the base layers' rate (T24-1) |
| [deletion-races](deletion-races.md) | A deleted second was reported, and a deletion was not durable |
| [departed-viewers-stay-withheld](departed-viewers-stay-withheld.md) | While a relay is down, capacity stays withheld for viewers that have left (T25-3) |
| [descriptor-exhaustion](descriptor-exhaustion.md) | Web connections could use all descriptors of a relay |
| [detail-stays-limited](detail-stays-limited.md) | After a rate drop, a download or a longer route held a viewer at the base layer (T34-1) |
| [dns-outage](dns-outage.md) | Unused names fail during a DNS outage (T19-4, partly open) |
| [double-count-withholds](double-count-withholds.md) | While a relay is down, a fault of another withheld capacity (T34-2) |
| [download-queue](download-queue.md) | A download kept its queue beyond the deadline |
| [dropped-gap-becomes-idle](dropped-gap-becomes-idle.md) | A dropped start becomes idle time once the encoders are removed (T27-1) |
| [dummy-frame-moves-recording](dummy-frame-moves-recording.md) | A dummy point in an empty frame misplaced a recording (T31-5) |
| [earlier-move-oversells](earlier-move-oversells.md) | A partition oversells a show if viewers moved before it (T25-1) |
| [early-dispose-leaks-connection](early-dispose-leaks-connection.md) | An early `dispose()` left a WebRTC connection open (T20-6) |
| [egress-collapse](egress-collapse.md) | LIVE-4: heavy random loss left relays at 10 fps long afterwards |
| [empty-relay-full](empty-relay-full.md) | W7: an empty relay answers `Full` after many sessions expired |
| [empty-tombstone](empty-tombstone.md) | An old backup restored a deleted show |
| [encoder-without-rigs](encoder-without-rigs.md) | An encoder that had lost most rigs stayed primary (RIGS-1) |
| [end-of-earlier-release](end-of-earlier-release.md) | An end that 0.1.0 stored hid a gap, or added a dropout (T17-6, T17-7) |
| [enrolled-relay-slow-restart](enrolled-relay-slow-restart.md) | An enrolled relay's restart waited for silent control nodes (T19-2; T26-1 to T26-4) |
| [entries-without-copies](entries-without-copies.md) | Nodes never caught up after a restore |
| [equal-round-trip-moves-clock](equal-round-trip-moves-clock.md) | A delay that becomes one-way at an equal round trip moves a clock (T16-7, open; T24-3) |
| [estimated-change-time](estimated-change-time.md) | Stage changes with an estimated time rewrote the history (T5-1, T5-2, T5-3) |
| [estimated-hold-hides-end](estimated-hold-hides-end.md) | An estimated hold hides a show's missing end (T27-2) |
| [estimated-live-state](estimated-live-state.md) | Errors after commands while no node had the cluster time (T9-5, T9-6, T9-8) |
| [estimated-show-start](estimated-show-start.md) | A show that started while no node ran had wrong limits (ARCHIVE-26, T9-2, T9-4, T9-9) |
| [etcd-membership](etcd-membership.md) | Control nodes lost their quorum or formed another (ARCHIVE-13, 17, OPERATOR-11, 12, 23) |
| [etcd-return-blames-disks](etcd-return-blames-disks.md) | After an outage of etcd, an alarm blamed healthy disks (T20-8) |
| [exit-with-full-log](exit-with-full-log.md) | A node with a full log pipe did not exit |
| [expired-relay-hides-partition](expired-relay-hides-partition.md) | A hold exited 0 while a cut-off venue stayed on air |
| [export-missing-media](export-missing-media.md) | An export hid missing pictures, and shifted the sound |
| [failing-simulated-runs](failing-simulated-runs.md) | Simulated runs that failed P3 or P5 |
| [failover-after-12-hours](failover-after-12-hours.md) | ACCESS-8: viewers lost their standbys 12 hours after admission |
| [fair-share-below-base-layer](fair-share-below-base-layer.md) | A large base layer lost frames to other viewers' detail |
| [false-caught-up](false-caught-up.md) | A node said that it had caught up |
| [false-degraded-alarm](false-degraded-alarm.md) | An etcd outage blamed the archive disks |
| [false-gap-in-status](false-gap-in-status.md) | `status` showed a false gap after `stage hold` (T21-8) |
| [false-no-frames-alarm](false-no-frames-alarm.md) | "Live without frames" while viewers played |
| [fast-camera-drops](fast-camera-drops.md) | One fast camera that dropped images disturbed the others (T10-1) |
| [fast-camera](fast-camera.md) | A camera faster than its stage gave an irregular frame rate |
| [fast-driver-sound](fast-driver-sound.md) | A fast driver's sound fell behind, and sound from a hold played (T31-2) |
| [feedback-fills-uplink](feedback-fills-uplink.md) | A viewer's feedback filled its uplink |
| [filtered-recording](filtered-recording.md) | PLY recordings were filtered over time |
| [final-partial-second](final-partial-second.md) | A partial second became final |
| [follow-omissions](follow-omissions.md) | A follower omitted reports after an outage |
| [follow-omits-older-gap](follow-omits-older-gap.md) | A follower omitted the backfill of an older gap (T29-6) |
| [forged-stage-state](forged-stage-state.md) | A relay or rig could author a stage's state or revocations (S6, S9, and part of S1) |
| [frames-stop-at-lost-second](frames-stop-at-lost-second.md) | `replay frames` stopped at a lost second |
| [fresh-gate-failures](fresh-gate-failures.md) | More scenarios fail on fresh seeds (GATE-1) |
| [full-disk-hides-gap](full-disk-hides-gap.md) | On a nearly full disk, a restart erased the gap of lost seconds |
| [full-disk-quarantines-etcd](full-disk-quarantines-etcd.md) | Full disks make etcd members discard intact data (T22-1) |
| [hidden-archive-lag](hidden-archive-lag.md) | No lag while nothing was recorded |
| [hidden-clock-step](hidden-clock-step.md) | A slow downlink hid a step of the cluster's time |
| [hidden-on-air-gap](hidden-on-air-gap.md) | An export hid a missing on-air period |
| [hidden-tab-clock](hidden-tab-clock.md) | A hidden tab showed no frame after two steps of the wall clock (T8-3) |
| [hidden-test-failures](hidden-test-failures.md) | Tests hid failing scenarios and skipped upgrades (known X1, X2, X3, X13) |
| [hold-exported](hold-exported.md) | A confirmed hold was exported as on air |
| [hold-on-full-disk](hold-on-full-disk.md) | A hold on a full disk was never saved (OPERATOR-25) |
| [idle-archive-nodes](idle-archive-nodes.md) | Two idle nodes being down stopped replay |
| [idle-side-freeze](idle-side-freeze.md) | LIVE-1: viewers stayed frozen beside an encoder without rigs |
| [ignored-spool-log](ignored-spool-log.md) | A restart on a stalled disk ignored the earlier log |
| [incomplete-backup-export](incomplete-backup-export.md) | An incomplete backup could not be exported |
| [initial-live-not-stored](initial-live-not-stored.md) | A restored backup undid a confirmed `stage live` (T30-2) |
| [initial-off-air-state](initial-off-air-state.md) | After a loss of etcd, `stage add` took a live stage off air (T13-1) |
| [initial-state-outranks-hold](initial-state-outranks-hold.md) | After a loss of etcd, `stage add` put a held stage on air (T13-1) |
| [interrupted-source-search](interrupted-source-search.md) | The search for frames lost time, or its handshakes |
| [jitter-raises-rebroadcast-rate](jitter-raises-rebroadcast-rate.md) | Jitter raised a rebroadcast's frame rate (T35-4) |
| [last-seat-unsold](last-seat-unsold.md) | The last seat can stay unsold after a restart (T38-2) |
| [lasting-delay](lasting-delay.md) | A lasting delay moved a running node's clock |
| [late-admission-enters-next-show](late-admission-enters-next-show.md) | A ticket admitted after the venue stopped entered the next show (T11-2) |
| [late-cameras](late-cameras.md) | Cameras that started after the sound left no reported loss |
| [later-peer-hold-erased](later-peer-hold-erased.md) | An estimated `live` erased a later hold from a peer (T22-3) |
| [layer-limit-reference](layer-limit-reference.md) | `decode --layers` failed on a valid file (FILE-2) |
| [lens-wraparound](lens-wraparound.md) | A distorted lens folded other objects over the performer |
| [limits-without-etcd](limits-without-etcd.md) | Limits of a show that continues without etcd (S2, S9, W5, L7) |
| [lone-commit-record](lone-commit-record.md) | A lone commit record replaced reported frames |
| [lone-control-node](lone-control-node.md) | A lone control node confirmed changes while the others were down (OPERATOR-23) |
| [long-outage-split](long-outage-split.md) | A long pending backfill split a show |
| [longer-route-slows-search](longer-route-slows-search.md) | A longer route slowed the search for frames (T14-3) |
| [lost-admission](lost-admission.md) | A viewer whose admission was lost was refused after a crash |
| [lost-output](lost-output.md) | Commands succeeded although their output was lost (OPERATOR-27) |
| [lost-uplink](lost-uplink.md) | Media stopped after 6 s without an uplink |
| [low-frame-rates](low-frame-rates.md) | Stages at 1 or 2 fps had only the base layer |
| [map-coordinates](map-coordinates.md) | Map coordinates were rounded or lost their offset |
| [member-never-rejoins](member-never-rejoins.md) | Resumed etcd members never joined a quorum that they could not reach (T10-4) |
| [membership-outgrows-reserve](membership-outgrows-reserve.md) | A full disk lost holds once the membership outgrew its reserve (T11-4) |
| [merged-base-layer-late](merged-base-layer-late.md) | A distant viewer's base layer waited for detail |
| [merged-report-rate](merged-report-rate.md) | A merged load test report had one part's delivered rate (W9) |
| [merged-shows](merged-shows.md) | Two shows merged while the archive was down |
| [misread-files](misread-files.md) | Four kinds of file were misread, and killed writers left files |
| [missing-sound-not-counted](missing-sound-not-counted.md) | Sound that stopped early was not counted as missing (T29-3) |
| [mixed-camera-rates](mixed-camera-rates.md) | A 30 fps camera among 60 fps ones was unsynchronized (T8-5) |
| [moved-camera-background](moved-camera-background.md) | A moved camera's background removed the performer's legs |
| [moves-to-failed-egress](moves-to-failed-egress.md) | Viewers kept moving to a relay whose egress had failed |
| [negative-frame-numbers](negative-frame-numbers.md) | Negative frame numbers were encoded in reverse |
| [new-stream-loses-bound](new-stream-loses-bound.md) | A new stream lost a viewer's bound |
| [no-capacity-alarm](no-capacity-alarm.md) | No alarm while every viewer was refused |
| [no-encoder-no-recording](no-encoder-no-recording.md) | Nothing is recorded without an encoder |
| [non-holder-report](non-holder-report.md) | A backfilled second reached no report feed |
| [occupied-route](occupied-route.md) | A node could occupy another's route at a control node (S8) |
| [off-air-sound](off-air-sound.md) | Sound from a hold played after it |
| [old-relay-rejects-config](old-relay-rejects-config.md) | Enrolled relays of 0.1.0 could not start after the control nodes' upgrade (T9-1) |
| [old-viewer-distant-standby](old-viewer-distant-standby.md) | A distant standby cost a viewer of 0.1.0 frames |
| [one-refusal-fails-enrollment](one-refusal-fails-enrollment.md) | One control node's refusal failed an enrollment |
| [one-way-delay](one-way-delay.md) | A one-way delay made late frames look young |
| [open-recoveries](open-recoveries.md) | T1 to T11 and LIVE-1: recoveries that still exceed 2 s |
| [outdated-dashboard](outdated-dashboard.md) | Outdated messages and figures, and a false alarm (DASHBOARD-2, 3, 9) |
| [output-replaces-frame](output-replaces-frame.md) | `encode -o frames/*.ply` destroyed the first frame (FILE-14) |
| [overwritten-frames](overwritten-frames.md) | At 90 or 120 fps, a native viewer overwrote each frame before it was due |
| [overwritten-stage-state](overwritten-stage-state.md) | Stage commands overwrote each other (ACCESS-1, ACCESS-2, DASHBOARD-1, DASHBOARD-4, OPERATOR-19) |
| [padding-after-rate-dip](padding-after-rate-dip.md) | Padding bursts add up after a dip of a shared link (T18-2) |
| [padding-on-shared-link](padding-on-shared-link.md) | Padding bursts added up on a shared link (T15-1) |
| [page-rewrites-new-link](page-rewrites-new-link.md) | A playing page wrote its stage into a newly opened link |
| [parity-starves-relay](parity-starves-relay.md) | Parity kept starved relays saturated |
| [partition-oversells](partition-oversells.md) | One network cut oversold a sold-out show (LIVE-13, LIVE-17) |
| [partly-restored-revocations](partly-restored-revocations.md) | A new relay played revoked tickets while etcd was being restored (RESTORE-1) |
| [pcm-backlog-at-start](pcm-backlog-at-start.md) | A PCM feed stayed late after its rig restarted (T10-2) |
| [pcm-backlog](pcm-backlog.md) | A stalled PCM writer left the sound seconds late |
| [pcm-jitter-keeps-backlog](pcm-jitter-keeps-backlog.md) | Jitter kept a PCM feed's initial backlog (T18-1) |
| [pcm-moderately-fast-writer](pcm-moderately-fast-writer.md) | A PCM writer at twice real time lost a third of its sound (T8-6) |
| [pcm-partial-frame](pcm-partial-frame.md) | A cut PCM writer turned the sound into noise |
| [pcm-slow-link](pcm-slow-link.md) | A PCM feed that slowed down stayed seconds late (T8-2) |
| [peer-address-at-restart](peer-address-at-restart.md) | A member that resumed kept its old peer address (OPERATOR-12) |
| [peer-hold-not-restored](peer-hold-not-restored.md) | A hold from a peer did not reach a rebuilt etcd (T22-4) |
| [peer-state-erases-command](peer-state-erases-command.md) | An old peer state erased a later stage command (T32-1) |
| [peer-state-version-unsigned](peer-state-version-unsigned.md) | A relay's key could undo a stage command (T32-3) |
| [placeholder-points](placeholder-points.md) | Invalid pixels shrank a recording |
| [player-in-host-scene](player-in-host-scene.md) | The player misbehaved in common three.js scenes (T31-3) |
| [queued-handshakes](queued-handshakes.md) | Queued TLS handshakes timed out |
| [readded-stage-stays-ended](readded-stage-stays-ended.md) | ACCESS-5: viewers stayed `ended` after their stage was added again |
| [rebroadcast-current-settings](rebroadcast-current-settings.md) | A rebroadcast takes the source's current settings, not the recording's (T27-3) |
| [rebroadcast-hangup](rebroadcast-hangup.md) | A closed terminal left a rebroadcast's stage live (T29-4) |
| [rebroadcast-lacks-sound](rebroadcast-lacks-sound.md) | A rebroadcast's recording is said to lack sound (T35-1) |
| [rebroadcast-lifecycle](rebroadcast-lifecycle.md) | A rebroadcast aborted, failed to start or left its stage live |
| [rebroadcast-reads-hold](rebroadcast-reads-hold.md) | A rebroadcast stalled at a long hold |
| [rebroadcast-sound](rebroadcast-sound.md) | A rebroadcast skipped sound without frames |
| [rebroadcast-stale-settings](rebroadcast-stale-settings.md) | A second rebroadcast had the first source's settings |
| [rebroadcast-unconfirmed-start](rebroadcast-unconfirmed-start.md) | A cut-off relay failed a rebroadcast and left its stage live |
| [rebroadcast-whole-seconds](rebroadcast-whole-seconds.md) | A rebroadcast played media outside its range (T29-5) |
| [rebuilt-etcd](rebuilt-etcd.md) | A rebuilt etcd forgot or revived records (OPERATOR-3, 4, 5, 8, 20, 21, ARCHIVE-12, 18, ACCESS-13) |
| [reconnections-starve-archive](reconnections-starve-archive.md) | Reconnections took all of the archive's CPU time |
| [recording-after-end](recording-after-end.md) | A restarted encoder adds a false gap to a finished show (T5-6) |
| [recording-after-estimated-end](recording-after-estimated-end.md) | A second recorded after an estimated end adds a false gap (T5-6) |
| [recover-ignores-full-disks](recover-ignores-full-disks.md) | `--recover` discarded newer data on full disks (RECOVER-1) |
| [recovery-counts-total-outage](recovery-counts-total-outage.md) | T11: the recovery metric counted a pause of all relays |
| [recovery-drops-last-entry](recovery-drops-last-entry.md) | A recovery of etcd after a crash drops the last confirmed commit (T33-2) |
| [recovery-on-full-disk](recovery-on-full-disk.md) | A recovery of etcd on a full disk lost the last confirmed commit (T33-1) |
| [recovery-snapshot-before-election](recovery-snapshot-before-election.md) | A recovery of etcd stopped before its snapshot was usable |
| [refused-switch-evicts](refused-switch-evicts.md) | LIVE-5, CLIENT-3, PAGE-6: a refused stage switch stopped the current stage |
| [refused-trial-counts-as-eviction](refused-trial-counts-as-eviction.md) | A refused trial counted as an eviction (EVICTION-1) |
| [rehearsal-adds-gap](rehearsal-adds-gap.md) | A rehearsal added a gap to the previous show |
| [rehearsal-outage-fails-export](rehearsal-outage-fails-export.md) | An outage in a rehearsal failed the export (T13-5) |
| [rejoin-without-quorum](rejoin-without-quorum.md) | An etcd member stopped to join a quorum that no longer existed (T16-5) |
| [rejoining-client-hides-viewers](rejoining-client-hides-viewers.md) | ACCESS-14: a client that kept rejoining let others share its seat |
| [reload-loses-stage](reload-loses-stage.md) | ACCESS-11, PAGE-1: a reload changed the stage and ejected the viewer |
| [removed-default-stage](removed-default-stage.md) | A reload was denied after the default stage was removed (T8-8) |
| [removed-last-holders](removed-last-holders.md) | Removing every holder hid the loss |
| [repeated-end-changes-export](repeated-end-changes-export.md) | A repeated end adds off-air frames to an export (T23-1) |
| [restarted-parent-oversells](restarted-parent-oversells.md) | A restarted parent relay oversold a show (T38-1) |
| [restored-show-off-air](restored-show-off-air.md) | A restored show exported no frame after `stage ended` (T32-2) |
| [repeated-end-click](repeated-end-click.md) | A repeated End ended the next show (T20-2) |
| [repeated-end](repeated-end.md) | A repeated `stage ended` added a gap to the finished show (T5-5) |
| [replay-membership](replay-membership.md) | Replay ignored registered archive nodes |
| [replay-small-errors](replay-small-errors.md) | Wrong answers of verify and export |
| [restart-clears-spool-alarm](restart-clears-spool-alarm.md) | An encoder's restart cleared `SpoolFilling` (T9-10) |
| [restart-oversells](restart-oversells.md) | A restart of all relays oversold a show (T19-5) |
| [restarted-rig-disagrees](restarted-rig-disagrees.md) | A rig that restarted during a one-way delay disagreed with the others (T15-3) |
| [restore-hides-lost-time](restore-hides-lost-time.md) | After a restore, five lost minutes were idle time (T21-1) |
| [returning-relay](returning-relay.md) | A relay that returned during a partition was found late (T14-1) |
| [reused-address](reused-address.md) | One machine counted as two nodes |
| [revocation-transfer-restarts](revocation-transfer-restarts.md) | A relay sent nothing while a long revocation list kept changing (T11-3) |
| [revoked-list](revoked-list.md) | `ticket revoke` succeeded on a list without revoking it (T21-6, T20-3) |
| [rig-inherits-clock-error](rig-inherits-clock-error.md) | A rig keeps a clock error that it took from another rig (T24-2, open; T34-3) |
| [rig-route-change](rig-route-change.md) | A longer route from a rig was taken for an encoder's backlog |
| [rise-on-another-path](rise-on-another-path.md) | A change of path lost a rise of the rigs' clocks |
| [scaled-recording-is-cropped](scaled-recording-is-cropped.md) | A recording that is scaled to fit is cropped (T20-5, narrowed) |
| [scrub-repeats](scrub-repeats.md) | A lost segment repeated the scrub every 10 s |
| [search-drops-starting-relay](search-drops-starting-relay.md) | The search closed the only relay that would get frames (LIVE-14) |
| [search-fills-narrow-uplink](search-fills-narrow-uplink.md) | Seed 771619: a search for relays filled the viewer's uplink |
| [seat-sharing-limits](seat-sharing-limits.md) | S4: a partition or a modified client lets viewers share a seat |
| [second-timebase](second-timebase.md) | Nodes that were cut off started a second timebase |
| [sequence-scan](sequence-scan.md) | Pipes hung `encode`, and the first frame decided the color range |
| [shallow-buffer-loses-base-layers](shallow-buffer-loses-base-layers.md) | A full shallow buffer drops one viewer's base layers (COMMANDS-1) |
| [shallow-egress-buffer](shallow-egress-buffer.md) | A shallow buffer held a relay at 10 frames a second |
| [shared-link-churn](shared-link-churn.md) | Bad seconds on a slow shared link with churn |
| [shared-ticket-sleepers](shared-ticket-sleepers.md) | LIVE-9: suspended viewers of a multi-seat ticket were evicted |
| [shows-share-a-second](shows-share-a-second.md) | Deleting a show deleted frames of the adjacent one (T29-1) |
| [silent-name-server](silent-name-server.md) | A silent first name server kept a stage on air (T19-3) |
| [slewed-clock](slewed-clock.md) | A time service that slewed a clock broke P2 (SLEW-1) |
| [slow-egress-recovery](slow-egress-recovery.md) | A relay recovered slowly after a short dip or loss (LIVE-4, T18-3) |
| [slow-name-server](slow-name-server.md) | Slow or silent name servers delayed an enrolled relay (T28-1, T26-5) |
| [slow-recording-blocks-rig](slow-recording-blocks-rig.md) | A recording that loads slowly stopped its rig (T31-1) |
| [small-frame-psnr](small-frame-psnr.md) | Some frames missed 38 dB |
| [small-mtu-stays-on-udp](small-mtu-stays-on-udp.md) | LIVE-12: a viewer stayed on UDP where only long datagrams were dropped |
| [sound-hides-dropout](sound-hides-dropout.md) | A second with only sound hid a dropout next to a selection (T17-5) |
| [sparse-recording-slow-start](sparse-recording-slow-start.md) | A sparse RGB-D recording took minutes to start (T35-3) |
| [spool-limits](spool-limits.md) | The spool dropped seconds without need |
| [stale-clock-error](stale-clock-error.md) | A new reference kept its clock error for good |
| [stale-directory](stale-directory.md) | A viewer kept stale lists of relays and stages after a failover |
| [stale-relay-denies-viewer](stale-relay-denies-viewer.md) | ACCESS-6, LIVE-11: one stale relay denied a paying viewer |
| [stale-revocation-list](stale-revocation-list.md) | A relay with an old disk played a revoked ticket (S1, part of S9) |
| [stalled-live-command](stalled-live-command.md) | A stalled `stage live` starts its show with a gap (T29-8) |
| [stalled-log](stalled-log.md) | A full log pipe stopped a node (OPERATOR-28) |
| [stalled-search](stalled-search.md) | LIVE-2: a stalled viewer closed each further relay before asking it |
| [standby-handshakes-fill-uplink](standby-handshakes-fill-uplink.md) | Handshakes with paused relays filled a slow uplink |
| [standbys-take-egress](standbys-take-egress.md) | A relay with several threads used a third of its egress |
| [start-without-encoder](start-without-encoder.md) | A show that went live without an encoder had no gap (T17-3) |
| [starved-decode-thread](starved-decode-thread.md) | A starved decode thread kept its detail and lost most frames (T7-4) |
| [starved-spare-encoder](starved-spare-encoder.md) | A starved spare encoder never lowered its effort |
| [stuck-calibration](stuck-calibration.md) | Calibration stopped for good, or ran away |
| [stuck-port-probes](stuck-port-probes.md) | Stuck port probes kept a viewer from the only open port (T25-2) |
| [superseded-primary](superseded-primary.md) | A viewer's abandoned request ended its own stream |
| [surround-downmix](surround-downmix.md) | Surround channels reached the wrong ear |
| [suspected-p1-mismatches](suspected-p1-mismatches.md) | Suspected P1 mismatches did not reproduce |
| [switch-back-evicts](switch-back-evicts.md) | A return to the admitted stage was refused as `Full` |
| [switches-evade-seat-limit](switches-evade-seat-limit.md) | ACCESS-7, PAGE-2: stage switches evaded the seat limit |
| [timebase-repeats](timebase-repeats.md) | Two quick restarts stepped the timebase back |
| [tombstone-not-copied](tombstone-not-copied.md) | An empty disk did not get a tombstone |
| [travelling-sequence](travelling-sequence.md) | `encode` refused a sequence that travels kilometers (FILE-TRAVEL) |
| [trial-releases-capacity](trial-releases-capacity.md) | A lost trial resold a moved viewer's capacity (T14-2), and a dead relay kept it withheld |
| [trials-on-isolated-relays](trials-on-isolated-relays.md) | Seeds 771766 and 1100: trials filled relays that were cut off |
| [undated-show-limits](undated-show-limits.md) | A show without an exact start or end hid its lost seconds (ARCHIVE-26, T9-2a) |
| [undated-stage-change](undated-stage-change.md) | An undated stage change rewrote what was on air |
| [undecodable-delta-forms](undecodable-delta-forms.md) | `encode` wrote delta forms that `decode` rejected (FILE-1) |
| [unreachable-rebroadcast](unreachable-rebroadcast.md) | A rebroadcast that no encoder reached exited 0 (T9-7) |
| [unreadable-archive-file](unreadable-archive-file.md) | One unreadable file stopped repairs |
| [unreadable-frame-record](unreadable-frame-record.md) | A frame record that was read could be written unreadably |
| [unreported-show-end](unreported-show-end.md) | A show without its end looked complete |
| [unsaved-peer-hold](unsaved-peer-hold.md) | A hold that came from a peer did not outlast a restart |
| [unsigned-backup-waits-for-encoder](unsigned-backup-waits-for-encoder.md) | A backup of 0.1.0 restored its stages only once an encoder ran (T11-1) |
| [unsigned-restore](unsigned-restore.md) | A backup of 0.1.0 lost its revocations, and an encoder's key could write any (OPERATOR-4, S6) |
| [unsynced-spool-log](unsynced-spool-log.md) | A power loss cost an encoder 2.5 s |
| [up-refuses-earlier-directory](up-refuses-earlier-directory.md) | `up` refused the directory that 0.1.0 made with the same options (T30-1) |
| [upgrade-adds-show](upgrade-adds-show.md) | A show during an upgrade gained a one-second show (T30-4) |
| [upgrade-rewrites-on-air-time](upgrade-rewrites-on-air-time.md) | An upgrade changed what an old recording had on air (T9-3, T13-4) |
| [uplink-outage-layers](uplink-outage-layers.md) | An uplink outage was recorded with the base layer only |
| [vanished-neighbors](vanished-neighbors.md) | Viewers that vanished from a relay's subnet blocked its socket (T7-3) |
| [verify-counts](verify-counts.md) | Wrong missing-frame counts of verify |
| [verify-ignores-commit-records](verify-ignores-commit-records.md) | `replay verify` ignored damaged commit records (T29-7) |
| [verify-silent-node](verify-silent-node.md) | A node that went silent slowed `verify` and interrupted a rebroadcast |
| [viewer-clock-step](viewer-clock-step.md) | A step of a viewer's clock was taken for a queue |
| [viewer-id-collisions](viewer-id-collisions.md) | Viewer ids had 32 random bits |
| [viewer-page](viewer-page.md) | Faults of the viewer page and the player (PAGE-3, 4, 5, 7, 8, 9, CLIENT-13) |
| [viewer-stays-on-late-relay](viewer-stays-on-late-relay.md) | A distant viewer stayed on a relay whose frames were too old |
| [websocket-preference](websocket-preference.md) | CLIENT-12: a viewer that preferred WebSocket never tried UDP |
| [wrong-ticket-revoked](wrong-ticket-revoked.md) | `ticket revoke` revoked another id (ACCESS-15) |
| [crack-in-flag](crack-in-flag.md) | A crack in the example rig's flag (CRACK-1) |
| [leads-archive](leads-archive.md) | Suspected bugs of the archive |
| [leads-packaging](leads-packaging.md) | Leads on packaging and `up` that are no bugs |
