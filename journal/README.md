# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Figures here date
from when they were measured; the current ones are in [docs/performance](../docs/performance).

## System

| Entry | Subject |
|---|---|
| [architecture](architecture.md) | One implementation for sockets, the browser and the simulator |
| [baseline](baseline.md) | The commit and figures that later gains are measured against |
| [release-figures](release-figures.md) | The performance tables of release 6c8a6fd, and superseded ones of later commits |
| [timebase](timebase.md) | A cluster clock that never steps back |
| [transport](transport.md) | DTLS-SRTP as a state machine |
| [browser-datagrams](browser-datagrams.md) | WebRTC without signaling, against WebSocket |
| [browser-good-seconds](browser-good-seconds.md) | Display lead, varying decode times, and TCP's retransmission timeout |
| [portable-viewer](portable-viewer.md) | The viewer library on other platforms, and DNS |
| [handshake-cost](handshake-cost.md) | The CPU cost of a join, against its roofline |
| [handshake-round-trips](handshake-round-trips.md) | Two round trips from a hello to the first frame |
| [control-nodes](control-nodes.md) | Authorization in front of etcd, and restarts from old or empty disks |
| [damaged-state](damaged-state.md) | Checksums, and why no single node's time or version wins |
| [ticket-seats](ticket-seats.md) | One viewer for each ticket, without a coordinator |
| [ticket-lifetime](ticket-lifetime.md) | Expiry, revocation, and a hold across a partition |
| [relay-enrollment](relay-enrollment.md) | Join tokens, an issuer for relays only, and the start of 200 relays |
| [archive-commit](archive-commit.md) | Choosing one of three recordings, and making it durable |
| [spool](spool.md) | Backfilling the archive from the encoders, and when a second is final |
| [standby-layers](standby-layers.md) | A standby encoder with every layer, and its cost |
| [replay](replay.md) | Separate shows, gaps, deletion, restart and a rebroadcast's audio |
| [command-times](command-times.md) | Timing every command, and using all cores for files |

## Capture and codec

| Entry | Subject |
|---|---|
| [scene-generator](scene-generator.md) | Rendering performers for twelve rigs |
| [fusion](fusion.md) | Thin surfaces from noisy samples, without flicker |
| [camera-errors](camera-errors.md) | Removing the floor, depth bias, pose errors and color gains |
| [capture-pipeline](capture-pipeline.md) | The speed of fusion and encoding |
| [encoder-overload](encoder-overload.md) | Effort levels for an encoder without enough CPU |
| [heavy-scenes](heavy-scenes.md) | Crowds and confetti on shared cores |
| [codec-design](codec-design.md) | Prior work, first experiments and the layer structure |
| [codec-compression](codec-compression.md) | The size of key and delta forms |
| [base-layer-capacity](base-layer-capacity.md) | Base quality for large scenes within the cap |
| [codec-speed](codec-speed.md) | Roofline, and the decoder's and encoder's optimizations |
| [codec-version-2](codec-version-2.md) | Color tracks on predicted geometry, smooth motion, and the single chain that lost |
| [codec-color-tiles](codec-color-tiles.md) | Colors in SIMD tiles with static tANS tables; the decode cost model |
| [geometry-networks](geometry-networks.md) | Integer networks that code and predict occupancy |
| [geometry-speed](geometry-speed.md) | Range coding in SIMD lanes, and motion compensation by parent |
| [file-bitrate](file-bitrate.md) | Choosing a rung and color steps for a size |
| [splatting](splatting.md) | Drawing smooth surfaces, and the point budget |
| [two-forms-or-keyframes](two-forms-or-keyframes.md) | Two forms of every frame, against periodic keyframes |
| [audio](audio.md) | The audio clock, and playout in step with the picture |

## Relays and viewers

| Entry | Subject |
|---|---|
| [relay-tree](relay-tree.md) | The tree's shape, and upstream failover |
| [relay-fan-out](relay-fan-out.md) | CPU per byte, residence time and threads |
| [relay-density](relay-density.md) | False CPU overloads, and the fixed cost of a viewer |
| [overload](overload.md) | Admission, the failover reserve and starved relays |
| [load-balancing](load-balancing.md) | Balancing viewers among relays without enough egress |
| [cpu-starvation](cpu-starvation.md) | Relays without enough CPU |
| [cluster-scale](cluster-scale.md) | The whole cluster on real processes |
| [rate-control](rate-control.md) | Packet trains against a delay gradient; shared links; view-dependent detail |
| [byte-budget](byte-budget.md) | One law and one budget in place of the special cases; hiding coarse frames |
| [competing-traffic](competing-traffic.md) | Downloads and other viewers on one link |
| [repair-and-playout](repair-and-playout.md) | Loss repair, the playout delay and resuming after a failover |
| [parity](parity.md) | Repair without a round trip, and redundant audio |
| [steady-picture](steady-picture.md) | Causes of quality switches, headroom and hidden frames; ablation and count of the tuning numbers |
| [distant-viewers](distant-viewers.md) | Telling a long path from a queue, the datagram size, and late sound |
| [session-model](session-model.md) | One model each for failover and overload, and the ablation of their rules |
| [viewer-failover](viewer-failover.md) | Distinguishing a failed relay from a congested link |
| [embeddable-player](embeddable-player.md) | One module that works from any origin |
| [viewer-threads](viewer-threads.md) | Which thread runs the display gate |

## Verification

| Entry | Subject |
|---|---|
| [simulation-gate](simulation-gate.md) | Judging scenarios by their statistics over many seeds |
| [scenario-metrics](scenario-metrics.md) | One set of metrics for both engines |
| [strict-checks](strict-checks.md) | Checks that could not fail, and what replaced them |
| [quality-scoring](quality-scoring.md) | Scoring displayed frames by sampling |
| [load-test-harness](load-test-harness.md) | Injecting faults and load from outside the nodes |
| [browser-scoring](browser-scoring.md) | Real Chromium viewers behind emulated links |
| [simulator](simulator.md) | Deterministic parallel simulation |
| [random-scenarios](random-scenarios.md) | The defects that generated scenarios found |
| [checker-mutations](checker-mutations.md) | Showing that each checker can fail |
| [fuzzing](fuzzing.md) | Long runs of each fuzzer |
| [independent-check](independent-check.md) | The promises, checked through the public interfaces |
| [release-faults](release-faults.md) | The test for each known fault of release 6c8a6fd |
| [soak](soak.md) | Memory and frame age over a long show |
| [first-use](first-use.md) | The package under systemd, and caveats that were bugs |
| [design-review](design-review.md) | The code reviews, and a verdict on each changed test |
| [relay-enrollment](relay-enrollment.md) | Join tokens, an issuer for relays only, and the start of 200 relays |
| [encoder-scaling](encoder-scaling.md) | The encoder's roofline, and two busy encoders on one machine |
| [show-address](show-address.md) | One name for all relays |
| [outbound-only-venue](outbound-only-venue.md) | Reaching encoders and rigs behind NAT |
| [alarms](alarms.md) | One definition for the dashboard, `status` and Prometheus |

## Bugs

| Entry | Subject |
|---|---|
| [bug-anonymous-cpu](bug-anonymous-cpu.md) | TLS hellos below the rate limit saturated a relay (ACCESS-10) |
| [bug-asset-copies](bug-asset-copies.md) | Anonymous downloads took gigabytes of a relay's memory (ACCESS-3) |
| [bug-audio-file-length](bug-audio-file-length.md) | Audio files were silent or looped early |
| [bug-backbone-queue](bug-backbone-queue.md) | LIVE-10: the backbone's own queue made the base layer too old |
| [bug-blackout-without-alarm](bug-blackout-without-alarm.md) | No alarm during a blackout |
| [bug-browser-clock-origin](bug-browser-clock-origin.md) | A browser showed nothing after its wall clock stepped back |
| [bug-capacity-units](bug-capacity-units.md) | LIVE-8: relay restarts oversold a stage with a small cap |
| [bug-certificate-lifecycle](bug-certificate-lifecycle.md) | Certificates and keys were lost or misreported (ACCESS-4, 9, 12, OPERATOR-9, 14, 26) |
| [bug-command-without-cluster-time](bug-command-without-cluster-time.md) | A stage command while no node ran split a show (ARCHIVE-26) |
| [bug-deletion-races](bug-deletion-races.md) | A deleted second was reported, and a deletion was not durable |
| [bug-descriptor-exhaustion](bug-descriptor-exhaustion.md) | Web connections could use all descriptors of a relay |
| [bug-egress-collapse](bug-egress-collapse.md) | LIVE-4: heavy random loss left relays at 10 fps long afterwards |
| [bug-empty-relay-full](bug-empty-relay-full.md) | W7: an empty relay answers `Full` after many sessions expired |
| [bug-empty-tombstone](bug-empty-tombstone.md) | An old backup restored a deleted show |
| [bug-encoder-without-rigs](bug-encoder-without-rigs.md) | An encoder that had lost most rigs stayed primary (RIGS-1) |
| [bug-entries-without-copies](bug-entries-without-copies.md) | Nodes never caught up after a restore |
| [bug-estimated-change-time](bug-estimated-change-time.md) | Stage changes with an estimated time rewrote the history (T5-1, T5-2, T5-3) |
| [bug-etcd-membership](bug-etcd-membership.md) | Control nodes lost their quorum or formed another (ARCHIVE-13, 17, OPERATOR-11, 12, 23) |
| [bug-expired-relay-hides-partition](bug-expired-relay-hides-partition.md) | A hold exited 0 while a cut-off venue stayed on air |
| [bug-export-missing-media](bug-export-missing-media.md) | An export hid missing pictures, and shifted the sound |
| [bug-failing-simulated-runs](bug-failing-simulated-runs.md) | Simulated runs that failed P3 or P5 |
| [bug-failover-after-12-hours](bug-failover-after-12-hours.md) | ACCESS-8: viewers lost their standbys 12 hours after admission |
| [bug-fair-share-below-base-layer](bug-fair-share-below-base-layer.md) | A large base layer lost frames to other viewers' detail |
| [bug-false-caught-up](bug-false-caught-up.md) | A node said that it had caught up |
| [bug-false-degraded-alarm](bug-false-degraded-alarm.md) | An etcd outage blamed the archive disks |
| [bug-false-no-frames-alarm](bug-false-no-frames-alarm.md) | "Live without frames" while viewers played |
| [bug-fast-camera](bug-fast-camera.md) | A camera faster than its stage gave an irregular frame rate |
| [bug-filtered-recording](bug-filtered-recording.md) | PLY recordings were filtered over time |
| [bug-final-partial-second](bug-final-partial-second.md) | A partial second became final |
| [bug-follow-omissions](bug-follow-omissions.md) | A follower omitted reports after an outage |
| [bug-forged-stage-state](bug-forged-stage-state.md) | A relay or rig could author a stage's state or revocations (S6, S9, and part of S1) |
| [bug-full-disk-hides-gap](bug-full-disk-hides-gap.md) | On a nearly full disk, a restart erased the gap of lost seconds |
| [bug-hidden-archive-lag](bug-hidden-archive-lag.md) | No lag while nothing was recorded |
| [bug-hidden-clock-step](bug-hidden-clock-step.md) | A slow downlink hid a step of the cluster's time |
| [bug-hidden-on-air-gap](bug-hidden-on-air-gap.md) | An export hid a missing on-air period |
| [bug-hidden-test-failures](bug-hidden-test-failures.md) | Tests hid failing scenarios and skipped upgrades (known X1, X2, X3, X13) |
| [bug-hold-exported](bug-hold-exported.md) | A confirmed hold was exported as on air |
| [bug-hold-on-full-disk](bug-hold-on-full-disk.md) | A hold on a full disk was never saved (OPERATOR-25) |
| [bug-idle-archive-nodes](bug-idle-archive-nodes.md) | Two idle nodes being down stopped replay |
| [bug-idle-side-freeze](bug-idle-side-freeze.md) | LIVE-1: viewers stayed frozen beside an encoder without rigs |
| [bug-ignored-spool-log](bug-ignored-spool-log.md) | A restart on a stalled disk ignored the earlier log |
| [bug-incomplete-backup-export](bug-incomplete-backup-export.md) | An incomplete backup could not be exported |
| [bug-lasting-delay](bug-lasting-delay.md) | A lasting delay moved a running node's clock |
| [bug-layer-limit-reference](bug-layer-limit-reference.md) | `decode --layers` failed on a valid file (FILE-2) |
| [bug-lens-wraparound](bug-lens-wraparound.md) | A distorted lens folded other objects over the performer |
| [bug-limits-without-etcd](bug-limits-without-etcd.md) | Limits of a show that continues without etcd (S1, S2, S6, S7, S9, W5, L7) |
| [bug-lone-commit-record](bug-lone-commit-record.md) | A lone commit record replaced reported frames |
| [bug-long-outage-split](bug-long-outage-split.md) | A long pending backfill split a show |
| [bug-lost-output](bug-lost-output.md) | Commands succeeded although their output was lost (OPERATOR-27) |
| [bug-lost-uplink](bug-lost-uplink.md) | Media stopped after 6 s without an uplink |
| [bug-low-frame-rates](bug-low-frame-rates.md) | Stages at 1 or 2 fps had only the base layer |
| [bug-map-coordinates](bug-map-coordinates.md) | Map coordinates were rounded or lost their offset |
| [bug-merged-shows](bug-merged-shows.md) | Two shows merged while the archive was down |
| [bug-misread-files](bug-misread-files.md) | Four kinds of file were misread, and killed writers left files |
| [bug-moved-camera-background](bug-moved-camera-background.md) | A moved camera's background removed the performer's legs |
| [bug-no-capacity-alarm](bug-no-capacity-alarm.md) | No alarm while every viewer was refused |
| [bug-no-encoder-no-recording](bug-no-encoder-no-recording.md) | Nothing is recorded without an encoder |
| [bug-non-holder-report](bug-non-holder-report.md) | A backfilled second reached no report feed |
| [bug-occupied-route](bug-occupied-route.md) | A node could occupy another's route at a control node (S8) |
| [bug-off-air-sound](bug-off-air-sound.md) | Sound from a hold played after it |
| [bug-old-viewer-distant-standby](bug-old-viewer-distant-standby.md) | A distant standby costs a viewer of 0.1.0 frames |
| [bug-one-way-delay](bug-one-way-delay.md) | A one-way delay made late frames look young |
| [bug-outdated-dashboard](bug-outdated-dashboard.md) | Outdated messages and figures, and a false alarm (DASHBOARD-2, 3, 9) |
| [bug-output-replaces-frame](bug-output-replaces-frame.md) | `encode -o frames/*.ply` destroyed the first frame (FILE-14) |
| [bug-overwritten-frames](bug-overwritten-frames.md) | At 90 or 120 fps, a native viewer overwrote each frame before it was due |
| [bug-overwritten-stage-state](bug-overwritten-stage-state.md) | Stage commands overwrote each other (ACCESS-1, ACCESS-2, DASHBOARD-1, DASHBOARD-4, OPERATOR-19) |
| [bug-page-rewrites-new-link](bug-page-rewrites-new-link.md) | A playing page wrote its stage into a newly opened link |
| [bug-partition-oversells](bug-partition-oversells.md) | One network cut oversold a sold-out show |
| [bug-pcm-backlog](bug-pcm-backlog.md) | A stalled PCM writer left the sound seconds late |
| [bug-pcm-partial-frame](bug-pcm-partial-frame.md) | A cut PCM writer turned the sound into noise |
| [bug-placeholder-points](bug-placeholder-points.md) | Invalid pixels shrank a recording |
| [bug-queued-handshakes](bug-queued-handshakes.md) | Queued TLS handshakes timed out |
| [bug-readded-stage-stays-ended](bug-readded-stage-stays-ended.md) | ACCESS-5: viewers stayed `ended` after their stage was added again |
| [bug-rebroadcast-lifecycle](bug-rebroadcast-lifecycle.md) | A rebroadcast aborted, failed to start or left its stage live |
| [bug-rebroadcast-sound](bug-rebroadcast-sound.md) | A rebroadcast skipped sound without frames |
| [bug-rebuilt-etcd](bug-rebuilt-etcd.md) | A rebuilt etcd forgot or revived records (OPERATOR-3, 4, 5, 8, 20, 21, ARCHIVE-12, 18, ACCESS-13) |
| [bug-reconnections-starve-archive](bug-reconnections-starve-archive.md) | Reconnections took all of the archive's CPU time |
| [bug-recording-after-end](bug-recording-after-end.md) | A restarted encoder adds a false gap to a finished show (T5-6, open) |
| [bug-refused-switch-evicts](bug-refused-switch-evicts.md) | LIVE-5, CLIENT-3, PAGE-6: a refused stage switch stopped the current stage |
| [bug-rehearsal-adds-gap](bug-rehearsal-adds-gap.md) | A rehearsal added a gap to the previous show |
| [bug-rejoining-client-hides-viewers](bug-rejoining-client-hides-viewers.md) | ACCESS-14: a client that kept rejoining let others share its seat |
| [bug-reload-loses-stage](bug-reload-loses-stage.md) | ACCESS-11, PAGE-1: a reload changed the stage and ejected the viewer |
| [bug-removed-last-holders](bug-removed-last-holders.md) | Removing every holder hid the loss |
| [bug-repeated-end](bug-repeated-end.md) | A repeated `stage ended` added a gap to the finished show (T5-5) |
| [bug-replay-membership](bug-replay-membership.md) | Replay ignored registered archive nodes |
| [bug-replay-small-errors](bug-replay-small-errors.md) | Wrong answers of verify and export |
| [bug-reused-address](bug-reused-address.md) | One machine counted as two nodes |
| [bug-rise-on-another-path](bug-rise-on-another-path.md) | A change of path lost a rise of the rigs' clocks |
| [bug-search-drops-starting-relay](bug-search-drops-starting-relay.md) | The search closed the only relay that would get frames (LIVE-14) |
| [bug-search-fills-narrow-uplink](bug-search-fills-narrow-uplink.md) | Seed 771619: a search for relays filled the viewer's uplink |
| [bug-seat-sharing-limits](bug-seat-sharing-limits.md) | S4: a partition or a modified client lets viewers share a seat |
| [bug-second-timebase](bug-second-timebase.md) | Nodes that were cut off started a second timebase |
| [bug-sequence-scan](bug-sequence-scan.md) | Pipes hung `encode`, and the first frame decided the color range |
| [bug-shared-ticket-sleepers](bug-shared-ticket-sleepers.md) | LIVE-9: suspended viewers of a multi-seat ticket were evicted |
| [bug-small-frame-psnr](bug-small-frame-psnr.md) | Some frames missed 38 dB |
| [bug-small-mtu-stays-on-udp](bug-small-mtu-stays-on-udp.md) | LIVE-12: a viewer stayed on UDP where only long datagrams were dropped |
| [bug-spool-limits](bug-spool-limits.md) | The spool dropped seconds without need |
| [bug-stale-clock-error](bug-stale-clock-error.md) | A new reference kept its clock error for good |
| [bug-stale-directory](bug-stale-directory.md) | A viewer kept stale lists of relays and stages after a failover |
| [bug-stale-relay-denies-viewer](bug-stale-relay-denies-viewer.md) | ACCESS-6, LIVE-11: one stale relay denied a paying viewer |
| [bug-stalled-log](bug-stalled-log.md) | A full log pipe stopped a node (OPERATOR-28) |
| [bug-stalled-search](bug-stalled-search.md) | LIVE-2: a stalled viewer closed each further relay before asking it |
| [bug-stuck-calibration](bug-stuck-calibration.md) | Calibration stopped for good, or ran away |
| [bug-surround-downmix](bug-surround-downmix.md) | Surround channels reached the wrong ear |
| [bug-switch-back-evicts](bug-switch-back-evicts.md) | A return to the admitted stage was refused as `Full` |
| [bug-switches-evade-seat-limit](bug-switches-evade-seat-limit.md) | ACCESS-7, PAGE-2: stage switches evaded the seat limit |
| [bug-timebase-repeats](bug-timebase-repeats.md) | Two quick restarts stepped the timebase back |
| [bug-trials-on-isolated-relays](bug-trials-on-isolated-relays.md) | Seeds 771766 and 1100: trials filled relays that were cut off |
| [bug-undated-stage-change](bug-undated-stage-change.md) | An undated stage change rewrote what was on air |
| [bug-undecodable-delta-forms](bug-undecodable-delta-forms.md) | `encode` wrote delta forms that `decode` rejected (FILE-1) |
| [bug-unreadable-archive-file](bug-unreadable-archive-file.md) | One unreadable file stopped repairs |
| [bug-unreadable-frame-record](bug-unreadable-frame-record.md) | A frame record that was read could be written unreadably |
| [bug-unreported-show-end](bug-unreported-show-end.md) | A show without its end looked complete |
| [bug-unsynced-spool-log](bug-unsynced-spool-log.md) | A power loss cost an encoder 2.5 s |
| [bug-uplink-outage-layers](bug-uplink-outage-layers.md) | An uplink outage was recorded with the base layer only |
| [bug-verify-counts](bug-verify-counts.md) | Wrong missing-frame counts of verify |
| [bug-viewer-id-collisions](bug-viewer-id-collisions.md) | Viewer ids had 32 random bits |
| [bug-viewer-page](bug-viewer-page.md) | Faults of the viewer page and the player (PAGE-3, 4, 5, 7, 8, 9, CLIENT-13) |
| [bug-websocket-preference](bug-websocket-preference.md) | CLIENT-12: a viewer that preferred WebSocket never tried UDP |
| [bug-wrong-ticket-revoked](bug-wrong-ticket-revoked.md) | `ticket revoke` revoked another id (ACCESS-15) |
| [correctness-cost](correctness-cost.md) | What the fixes of 0.2.0 cost together |
| [leads-packaging](leads-packaging.md) | Leads on packaging and `up` that are no bugs |
| [test-review](test-review.md) | Review of changed tests |
