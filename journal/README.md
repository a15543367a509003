# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Figures here date
from when they were measured; the current ones are in [docs/performance](../docs/performance).

## System

| Entry | Subject |
|---|---|
| [architecture](architecture.md) | One implementation for sockets, the browser and the simulator |
| [baseline](baseline.md) | The commit and figures that later gains are measured against |
| [baseline-large-shows](baseline-large-shows.md) | A band, an ensemble, a worldwide audience and the arena on 32 cores, and where the time goes |
| [release-figures](release-figures.md) | The performance tables of release 6c8a6fd, and superseded ones of later commits |
| [timebase](timebase.md) | A cluster clock that never steps back |
| [time-service](time-service.md) | Proving the age of frames far from the stage, with one wrong clock |
| [transport](transport.md) | DTLS-SRTP as a state machine |
| [browser-datagrams](browser-datagrams.md) | WebRTC without signaling, against WebSocket |
| [browser-good-seconds](browser-good-seconds.md) | Display lead, varying decode times, and TCP's retransmission timeout |
| [portable-viewer](portable-viewer.md) | The viewer library on other platforms, and DNS |
| [handshake-cost](handshake-cost.md) | The CPU cost of a join, against its roofline |
| [handshake-round-trips](handshake-round-trips.md) | Two round trips from a hello to the first frame |
| [handshake-priority](handshake-priority.md) | Proofs, idle time and refusals in a join storm |
| [cpu-admission](cpu-admission.md) | A relay is full while it still sends detail |
| [shedding-by-lag](shedding-by-lag.md) | A stalled relay sheds nothing; one governor measures utilization and lag |
| [takeover](takeover.md) | Dropped timers, an unread socket, and one rule for overload |
| [world-on-one-machine](world-on-one-machine.md) | A saturated test machine, and viewers in the wrong region |
| [relay-cost-per-viewer](relay-cost-per-viewer.md) | What a viewer costs a relay, and which cache misses went |
| [control-nodes](control-nodes.md) | Authorization in front of etcd, and restarts from old or empty disks |
| [damaged-state](damaged-state.md) | Checksums, and why no single node's time or version wins |
| [ticket-seats](ticket-seats.md) | One viewer for each ticket, without a coordinator |
| [admission-slots](admission-slots.md) | Slots with leases, and registrars that get only changes |
| [ticket-lifetime](ticket-lifetime.md) | Expiry, revocation, and a hold across a partition |
| [outside-world](outside-world.md) | Dual-stack networks, truncated DNS answers, load balancers and WebXR events |
| [marker-poses](marker-poses.md) | Every camera's pose and the floor, without a first guess |
| [realsense-driver](realsense-driver.md) | An optional program, and exposure times across the wrap of a camera's clock |
| [video-rendering](video-rendering.md) | Drawing a 2D video on the CPU, and feeding ffmpeg |
| [calibration-verdict](calibration-verdict.md) | Reporting wrong poses, units and empty cameras without a majority |
| [command-log](command-log.md) | Signed commands ordered by their parents, and which frames were on air |
| [stage-commands](stage-commands.md) | Stamps, the times of commands, and the migration of stage histories |
| [command-log-replication](command-log-replication.md) | How the log is stored, exchanged, bounded and confirmed |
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
| [decode-threads](decode-threads.md) | Slices and upsampling on several threads, with the output of one |
| [codec-version-2](codec-version-2.md) | Color tracks on predicted geometry, smooth motion, and the single chain that lost |
| [codec-color-tiles](codec-color-tiles.md) | Colors in SIMD tiles with static tANS tables; the decode cost model |
| [geometry-networks](geometry-networks.md) | Integer networks that code and predict occupancy |
| [geometry-speed](geometry-speed.md) | Range coding in SIMD lanes, and motion compensation by parent |
| [file-bitrate](file-bitrate.md) | Choosing a rung and color steps for a size |
| [splatting](splatting.md) | Drawing smooth surfaces, and the point budget |
| [slice-design](slice-design.md) | Detail by view: where to cut, heads, published errors and the selector |
| [slice-selection](slice-selection.md) | A rung for each slice in the relay, hints for the viewer, and the band's time table |
| [band-pictures](band-pictures.md) | A real face in a band, before and after |
| [rig-reading](rig-reading.md) | Threads that read the rigs of a large stage, and the encoder's heap |
| [tile-design](tile-design.md) | One stage on many encoders: margins, tracking, missing tiles and the base layer |
| [tile-planning](tile-planning.md) | Who plans tiles, how many, saturated and cold tiles, spares against hot standbys |
| [tile-time-table](tile-time-table.md) | Where the time of a tiled frame goes |
| [tiles-to-viewers](tiles-to-viewers.md) | One selector for all tiles, tile blocks, late tiles, and scoring them |
| [repeated-cells](repeated-cells.md) | The temporal filter, geometry deltas and repeated slices |
| [keeping-the-set](keeping-the-set.md) | The set in `stage calibrate --empty` |
| [encoder-overlap](encoder-overlap.md) | Binning images on arrival, and their stalls in TCP |
| [slices-in-the-codec](slices-in-the-codec.md) | Bitstream version 3 in the product: bytes, seams, real heads, latency and memory |
| [slice-format](slice-format.md) | The specification of bitstream version 3, its packets, subscriptions and archive |
| [tile-path](tile-path.md) | Tiles on the backbone and in the archive: flows, shared parents, fast forms, supplements |
| [slice-plan](slice-plan.md) | The steps to implement those, in four tracks |
| [two-forms-or-keyframes](two-forms-or-keyframes.md) | Two forms of every frame, against periodic keyframes |
| [audio](audio.md) | The audio clock, and playout in step with the picture |

## Relays and viewers

| Entry | Subject |
|---|---|
| [relay-tree](relay-tree.md) | The tree's shape, and upstream failover |
| [slow-parents](slow-parents.md) | Fetching from a second parent, against ranking and a shallow tree; stalled encoders; leaving a slow relay |
| [encoder-probes](encoder-probes.md) | A bound on the encoders that a search starts; whom an outbound-only encoder signals |
| [relay-fan-out](relay-fan-out.md) | CPU per byte, residence time and threads |
| [relay-density](relay-density.md) | False CPU overloads, and the fixed cost of a viewer |
| [overload](overload.md) | Admission, the failover reserve and starved relays |
| [load-balancing](load-balancing.md) | Balancing viewers among relays without enough egress |
| [cpu-starvation](cpu-starvation.md) | Relays without enough CPU |
| [cluster-scale](cluster-scale.md) | The whole cluster on real processes |
| [full-size-runs](full-size-runs.md) | The new target on many machines: questions, time tables and findings |
| [reproduction-scripts](reproduction-scripts.md) | The old bugs' scripts after the redesigns |
| [rate-control](rate-control.md) | Packet trains against a delay gradient; shared links; view-dependent detail |
| [byte-budget](byte-budget.md) | One law and one budget in place of the special cases; hiding coarse frames |
| [capacity-forecast](capacity-forecast.md) | Cellular links; frames after a scene cut; the cost of removing padding |
| [competing-traffic](competing-traffic.md) | Downloads and other viewers on one link |
| [repair-and-playout](repair-and-playout.md) | Loss repair, the playout delay and resuming after a failover |
| [playout-margin](playout-margin.md) | One margin from the measured lateness, and why frames were late |
| [real-time-priority](real-time-priority.md) | Why threads waited on a half-idle machine, and the encoder's page faults |
| [shorter-delay](shorter-delay.md) | Audio from a standby relay, spare parity, and the arena's and band's tables |
| [parity](parity.md) | Repair without a round trip, and redundant audio |
| [steady-picture](steady-picture.md) | Causes of quality switches, headroom and hidden frames; ablation and count of the tuning numbers |
| [distant-viewers](distant-viewers.md) | Telling a long path from a queue, the datagram size, and late sound |
| [dialer](dialer.md) | A bounded sample of relays for each viewer, and a census that finds the relays with frames |
| [session-model](session-model.md) | One model each for failover and overload, and the ablation of their rules |
| [viewer-failover](viewer-failover.md) | Distinguishing a failed relay from a congested link |
| [embeddable-player](embeddable-player.md) | One module that works from any origin |
| [viewer-threads](viewer-threads.md) | Which thread runs the display gate |
| [viewing-records](viewing-records.md) | Where the record of each viewing is kept, and who counts its good seconds |
| [rate-cap](rate-cap.md) | Capping a viewer's rate, and capacity at a stage's real rate |
| [http-api](http-api.md) | The API's server, tokens and paths |
| [cues](cues.md) | Cues in a trailer of the base layer, and the gates for off-air ones |
| [rewind](rewind.md) | Viewers pull recorded seconds by layer and slice, from relays or static files |

## Verification

| Entry | Subject |
|---|---|
| [parallel-tests](parallel-tests.md) | One job pool for builds and tests, and exclusive cores for clusters |
| [simulation-gate](simulation-gate.md) | Judging scenarios by their statistics over many seeds |
| [marginal-seeds](marginal-seeds.md) | Required simulator runs that pass by chance |
| [scenario-metrics](scenario-metrics.md) | One set of metrics for both engines |
| [strict-checks](strict-checks.md) | Checks that could not fail, and what replaced them |
| [quality-scoring](quality-scoring.md) | Scoring displayed frames by sampling |
| [view-scoring](view-scoring.md) | Scoring what a viewer with a head pose sees |
| [load-test-harness](load-test-harness.md) | Injecting faults and load from outside the nodes |
| [load-test-parts](load-test-parts.md) | Valid parts, rigs on several machines, and the generator's cost |
| [time-table](time-table.md) | Timing a sample of frames through each phase, in the product |
| [browser-scoring](browser-scoring.md) | Real Chromium viewers behind emulated links |
| [simulated-cpu-time](simulated-cpu-time.md) | Measured CPU costs, core counts and stalls in the simulator |
| [simulator](simulator.md) | Deterministic parallel simulation |
| [random-scenarios](random-scenarios.md) | The defects that generated scenarios found |
| [checker-mutations](checker-mutations.md) | Showing that each checker can fail |
| [fuzzing](fuzzing.md) | Long runs of each fuzzer |
| [independent-check](independent-check.md) | The promises, checked through the public interfaces |
| [release-faults](release-faults.md) | The test for each known fault of release 6c8a6fd |
| [soak](soak.md) | Memory and frame age over a long show |
| [first-use](first-use.md) | The package under systemd, and caveats that were bugs |
| [design-review](design-review.md) | The code reviews, and a verdict on each changed test |
| [review-first-changes](review-first-changes.md) | A review of the time service, handshakes, exports and command log, and of the changed tests |
| [relay-enrollment](relay-enrollment.md) | Join tokens, an issuer for relays only, and the start of 200 relays |
| [encoder-scaling](encoder-scaling.md) | The encoder's roofline, and two busy encoders on one machine |
| [show-address](show-address.md) | One name for all relays |
| [outbound-only-venue](outbound-only-venue.md) | Reaching encoders and rigs behind NAT |
| [alarms](alarms.md) | One definition for the dashboard, `status` and Prometheus |

## Bugs

| Entry | Subject |
|---|---|
| [bug-added-stage-has-no-boundary](bug-added-stage-has-no-boundary.md) | An expired ticket played a stage that was added on air (T29-2) |
| [bug-addition-ends-restored-show](bug-addition-ends-restored-show.md) | `stage add` on a rebuilt etcd denied a restored show's viewers (T32-4) |
| [bug-anonymous-cpu](bug-anonymous-cpu.md) | TLS hellos below the rate limit saturated a relay (ACCESS-10) |
| [bug-apostrophe-in-stage-name](bug-apostrophe-in-stage-name.md) | An apostrophe in a stage name gave invalid TOML (T20-7) |
| [bug-arena-late-seconds](bug-arena-late-seconds.md) | The arena's late seconds, and a viewer at 3 fps (ARENA-1) |
| [bug-asset-copies](bug-asset-copies.md) | Anonymous downloads took gigabytes of a relay's memory (ACCESS-3) |
| [bug-audio-beyond-declared-length](bug-audio-beyond-declared-length.md) | Sound beyond a header's length did not play (T31-4, narrowed) |
| [bug-audio-file-length](bug-audio-file-length.md) | Audio files were silent or looped early |
| [bug-backbone-queue](bug-backbone-queue.md) | LIVE-10: the backbone's own queue made the base layer too old |
| [bug-below-base-bursts](bug-below-base-bursts.md) | Late rig images in the harness scored correct frames as below base quality |
| [bug-blackout-without-alarm](bug-blackout-without-alarm.md) | No alarm during a blackout |
| [bug-blocked-port-slows-failover](bug-blocked-port-slows-failover.md) | A blocked port slowed a failover (T19-1) |
| [bug-browser-clock-origin](bug-browser-clock-origin.md) | A browser showed nothing after its wall clock stepped back |
| [bug-browser-websocket-delays](bug-browser-websocket-delays.md) | Browsers delay WebSocket handshakes (T20-1; T20-4 is open) |
| [bug-camera-rate-tie](bug-camera-rate-tie.md) | Cameras at 1.5 or 2.5 times the stage's rate gave double images (T8-4) |
| [bug-camera-stall-selects-encoder](bug-camera-stall-selects-encoder.md) | T8-7: a camera's stalls kept a relay on the encoder that lacked it |
| [bug-capacity-units](bug-capacity-units.md) | LIVE-8: relay restarts oversold a stage with a small cap |
| [bug-certificate-lifecycle](bug-certificate-lifecycle.md) | Certificates and keys were lost or misreported (ACCESS-4, 9, 12, OPERATOR-9, 14, 26) |
| [bug-command-equals-configuration](bug-command-equals-configuration.md) | Commands that matched the configuration were undone after a loss of etcd (T13-2) |
| [bug-command-order](bug-command-order.md) | Older records undid commands on a rebuilt etcd (T9-8, T13-2, T16-2) |
| [bug-command-without-cluster-time](bug-command-without-cluster-time.md) | A stage command while no node ran split a show (ARCHIVE-26) |
| [bug-control-key-deletes-seconds](bug-control-key-deletes-seconds.md) | A control node's key could delete spooled and archived seconds (S7) |
| [bug-control-node-behind-nat](bug-control-node-behind-nat.md) | A restarted control node behind NAT never became ready (T10-3) |
| [bug-damaged-backup-file](bug-damaged-backup-file.md) | One damaged file in a backup made a show unexportable |
| [bug-dashboard-loses-go-live](bug-dashboard-loses-go-live.md) | The dashboard lost a Go live that followed its own Hold (T10-5) |
| [bug-dashboard-refuses-hold](bug-dashboard-refuses-hold.md) | The dashboard refused a Hold after its own Go live (T8-1) |
| [bug-deep-buffer-near-base-rate](bug-deep-buffer-near-base-rate.md) | No picture behind a deep buffer near the base layers' rate (T24-1) |
| [bug-deletion-races](bug-deletion-races.md) | A deleted second was reported, and a deletion was not durable |
| [bug-departed-viewers-stay-withheld](bug-departed-viewers-stay-withheld.md) | While a relay is down, capacity stays withheld for viewers that have left (T25-3) |
| [bug-descriptor-exhaustion](bug-descriptor-exhaustion.md) | Web connections could use all descriptors of a relay |
| [bug-detail-stays-limited](bug-detail-stays-limited.md) | After a rate drop, a download or a longer route held a viewer at the base layer (T34-1) |
| [bug-dns-outage](bug-dns-outage.md) | Unused names fail during a DNS outage (T19-4, partly open) |
| [bug-double-count-withholds](bug-double-count-withholds.md) | While a relay is down, a fault of another withheld capacity (T34-2) |
| [bug-download-queue](bug-download-queue.md) | A download kept its queue beyond the deadline |
| [bug-dropped-gap-becomes-idle](bug-dropped-gap-becomes-idle.md) | A dropped start becomes idle time once the encoders are removed (T27-1) |
| [bug-dummy-frame-moves-recording](bug-dummy-frame-moves-recording.md) | A dummy point in an empty frame misplaced a recording (T31-5) |
| [bug-earlier-move-oversells](bug-earlier-move-oversells.md) | A partition oversells a show if viewers moved before it (T25-1) |
| [bug-early-dispose-leaks-connection](bug-early-dispose-leaks-connection.md) | An early `dispose()` left a WebRTC connection open (T20-6) |
| [bug-egress-collapse](bug-egress-collapse.md) | LIVE-4: heavy random loss left relays at 10 fps long afterwards |
| [bug-empty-relay-full](bug-empty-relay-full.md) | W7: an empty relay answers `Full` after many sessions expired |
| [bug-empty-tombstone](bug-empty-tombstone.md) | An old backup restored a deleted show |
| [bug-encoder-without-rigs](bug-encoder-without-rigs.md) | An encoder that had lost most rigs stayed primary (RIGS-1) |
| [bug-end-of-earlier-release](bug-end-of-earlier-release.md) | An end that 0.1.0 stored hid a gap, or added a dropout (T17-6, T17-7) |
| [bug-enrolled-relay-slow-restart](bug-enrolled-relay-slow-restart.md) | An enrolled relay's restart waited for silent control nodes (T19-2; T26-1 to T26-4) |
| [bug-entries-without-copies](bug-entries-without-copies.md) | Nodes never caught up after a restore |
| [bug-equal-round-trip-moves-clock](bug-equal-round-trip-moves-clock.md) | A delay that becomes one-way at an equal round trip moves a clock (T16-7, open; T24-3) |
| [bug-estimated-change-time](bug-estimated-change-time.md) | Stage changes with an estimated time rewrote the history (T5-1, T5-2, T5-3) |
| [bug-estimated-hold-hides-end](bug-estimated-hold-hides-end.md) | An estimated hold hides a show's missing end (T27-2) |
| [bug-estimated-live-state](bug-estimated-live-state.md) | Errors after commands while no node had the cluster time (T9-5, T9-6, T9-8) |
| [bug-estimated-show-start](bug-estimated-show-start.md) | A show that started while no node ran had wrong limits (ARCHIVE-26, T9-2, T9-4, T9-9) |
| [bug-etcd-membership](bug-etcd-membership.md) | Control nodes lost their quorum or formed another (ARCHIVE-13, 17, OPERATOR-11, 12, 23) |
| [bug-etcd-return-blames-disks](bug-etcd-return-blames-disks.md) | After an outage of etcd, an alarm blamed healthy disks (T20-8) |
| [bug-exit-with-full-log](bug-exit-with-full-log.md) | A node with a full log pipe did not exit |
| [bug-expired-relay-hides-partition](bug-expired-relay-hides-partition.md) | A hold exited 0 while a cut-off venue stayed on air |
| [bug-export-missing-media](bug-export-missing-media.md) | An export hid missing pictures, and shifted the sound |
| [bug-failing-simulated-runs](bug-failing-simulated-runs.md) | Simulated runs that failed P3 or P5 |
| [bug-failover-after-12-hours](bug-failover-after-12-hours.md) | ACCESS-8: viewers lost their standbys 12 hours after admission |
| [bug-fair-share-below-base-layer](bug-fair-share-below-base-layer.md) | A large base layer lost frames to other viewers' detail |
| [bug-false-caught-up](bug-false-caught-up.md) | A node said that it had caught up |
| [bug-false-degraded-alarm](bug-false-degraded-alarm.md) | An etcd outage blamed the archive disks |
| [bug-false-gap-in-status](bug-false-gap-in-status.md) | `status` showed a false gap after `stage hold` (T21-8) |
| [bug-false-no-frames-alarm](bug-false-no-frames-alarm.md) | "Live without frames" while viewers played |
| [bug-fast-camera-drops](bug-fast-camera-drops.md) | One fast camera that dropped images disturbed the others (T10-1) |
| [bug-fast-camera](bug-fast-camera.md) | A camera faster than its stage gave an irregular frame rate |
| [bug-fast-driver-sound](bug-fast-driver-sound.md) | A fast driver's sound fell behind, and sound from a hold played (T31-2) |
| [bug-feedback-fills-uplink](bug-feedback-fills-uplink.md) | A viewer's feedback filled its uplink |
| [bug-filtered-recording](bug-filtered-recording.md) | PLY recordings were filtered over time |
| [bug-final-partial-second](bug-final-partial-second.md) | A partial second became final |
| [bug-follow-omissions](bug-follow-omissions.md) | A follower omitted reports after an outage |
| [bug-follow-omits-older-gap](bug-follow-omits-older-gap.md) | A follower omitted the backfill of an older gap (T29-6) |
| [bug-forged-stage-state](bug-forged-stage-state.md) | A relay or rig could author a stage's state or revocations (S6, S9, and part of S1) |
| [bug-frames-stop-at-lost-second](bug-frames-stop-at-lost-second.md) | `replay frames` stopped at a lost second |
| [bug-fresh-gate-failures](bug-fresh-gate-failures.md) | More scenarios fail on fresh seeds (GATE-1, open) |
| [bug-full-disk-hides-gap](bug-full-disk-hides-gap.md) | On a nearly full disk, a restart erased the gap of lost seconds |
| [bug-full-disk-quarantines-etcd](bug-full-disk-quarantines-etcd.md) | Full disks make etcd members discard intact data (T22-1) |
| [bug-hidden-archive-lag](bug-hidden-archive-lag.md) | No lag while nothing was recorded |
| [bug-hidden-clock-step](bug-hidden-clock-step.md) | A slow downlink hid a step of the cluster's time |
| [bug-hidden-on-air-gap](bug-hidden-on-air-gap.md) | An export hid a missing on-air period |
| [bug-hidden-tab-clock](bug-hidden-tab-clock.md) | A hidden tab showed no frame after two steps of the wall clock (T8-3) |
| [bug-hidden-test-failures](bug-hidden-test-failures.md) | Tests hid failing scenarios and skipped upgrades (known X1, X2, X3, X13) |
| [bug-hold-exported](bug-hold-exported.md) | A confirmed hold was exported as on air |
| [bug-hold-on-full-disk](bug-hold-on-full-disk.md) | A hold on a full disk was never saved (OPERATOR-25) |
| [bug-idle-archive-nodes](bug-idle-archive-nodes.md) | Two idle nodes being down stopped replay |
| [bug-idle-side-freeze](bug-idle-side-freeze.md) | LIVE-1: viewers stayed frozen beside an encoder without rigs |
| [bug-ignored-spool-log](bug-ignored-spool-log.md) | A restart on a stalled disk ignored the earlier log |
| [bug-incomplete-backup-export](bug-incomplete-backup-export.md) | An incomplete backup could not be exported |
| [bug-initial-live-not-stored](bug-initial-live-not-stored.md) | A restored backup undid a confirmed `stage live` (T30-2) |
| [bug-initial-off-air-state](bug-initial-off-air-state.md) | After a loss of etcd, `stage add` took a live stage off air (T13-1) |
| [bug-initial-state-outranks-hold](bug-initial-state-outranks-hold.md) | After a loss of etcd, `stage add` put a held stage on air (T13-1) |
| [bug-interrupted-source-search](bug-interrupted-source-search.md) | The search for frames lost time, or its handshakes |
| [bug-jitter-raises-rebroadcast-rate](bug-jitter-raises-rebroadcast-rate.md) | Jitter raised a rebroadcast's frame rate (T35-4) |
| [bug-last-seat-unsold](bug-last-seat-unsold.md) | The last seat can stay unsold after a restart (T38-2) |
| [bug-lasting-delay](bug-lasting-delay.md) | A lasting delay moved a running node's clock |
| [bug-late-admission-enters-next-show](bug-late-admission-enters-next-show.md) | A ticket admitted after the venue stopped entered the next show (T11-2) |
| [bug-late-cameras](bug-late-cameras.md) | Cameras that started after the sound left no reported loss |
| [bug-later-peer-hold-erased](bug-later-peer-hold-erased.md) | An estimated `live` erased a later hold from a peer (T22-3) |
| [bug-layer-limit-reference](bug-layer-limit-reference.md) | `decode --layers` failed on a valid file (FILE-2) |
| [bug-lens-wraparound](bug-lens-wraparound.md) | A distorted lens folded other objects over the performer |
| [bug-limits-without-etcd](bug-limits-without-etcd.md) | Limits of a show that continues without etcd (S2, S9, W5, L7) |
| [bug-lone-commit-record](bug-lone-commit-record.md) | A lone commit record replaced reported frames |
| [bug-lone-control-node](bug-lone-control-node.md) | A lone control node confirmed changes while the others were down (OPERATOR-23) |
| [bug-long-outage-split](bug-long-outage-split.md) | A long pending backfill split a show |
| [bug-longer-route-slows-search](bug-longer-route-slows-search.md) | A longer route slowed the search for frames (T14-3) |
| [bug-lost-admission](bug-lost-admission.md) | A viewer whose admission was lost was refused after a crash |
| [bug-lost-output](bug-lost-output.md) | Commands succeeded although their output was lost (OPERATOR-27) |
| [bug-lost-uplink](bug-lost-uplink.md) | Media stopped after 6 s without an uplink |
| [bug-low-frame-rates](bug-low-frame-rates.md) | Stages at 1 or 2 fps had only the base layer |
| [bug-map-coordinates](bug-map-coordinates.md) | Map coordinates were rounded or lost their offset |
| [bug-member-never-rejoins](bug-member-never-rejoins.md) | Resumed etcd members never joined a quorum that they could not reach (T10-4) |
| [bug-membership-outgrows-reserve](bug-membership-outgrows-reserve.md) | A full disk lost holds once the membership outgrew its reserve (T11-4) |
| [bug-merged-base-layer-late](bug-merged-base-layer-late.md) | A distant viewer's base layer waited for detail |
| [bug-merged-report-rate](bug-merged-report-rate.md) | A merged load test report had one part's delivered rate (W9) |
| [bug-merged-shows](bug-merged-shows.md) | Two shows merged while the archive was down |
| [bug-misread-files](bug-misread-files.md) | Four kinds of file were misread, and killed writers left files |
| [bug-missing-sound-not-counted](bug-missing-sound-not-counted.md) | Sound that stopped early was not counted as missing (T29-3) |
| [bug-mixed-camera-rates](bug-mixed-camera-rates.md) | A 30 fps camera among 60 fps ones was unsynchronized (T8-5) |
| [bug-moved-camera-background](bug-moved-camera-background.md) | A moved camera's background removed the performer's legs |
| [bug-moves-to-failed-egress](bug-moves-to-failed-egress.md) | Viewers kept moving to a relay whose egress had failed |
| [bug-negative-frame-numbers](bug-negative-frame-numbers.md) | Negative frame numbers were encoded in reverse |
| [bug-new-stream-loses-bound](bug-new-stream-loses-bound.md) | A new stream lost a viewer's bound |
| [bug-no-capacity-alarm](bug-no-capacity-alarm.md) | No alarm while every viewer was refused |
| [bug-no-encoder-no-recording](bug-no-encoder-no-recording.md) | Nothing is recorded without an encoder |
| [bug-non-holder-report](bug-non-holder-report.md) | A backfilled second reached no report feed |
| [bug-occupied-route](bug-occupied-route.md) | A node could occupy another's route at a control node (S8) |
| [bug-off-air-sound](bug-off-air-sound.md) | Sound from a hold played after it |
| [bug-old-relay-rejects-config](bug-old-relay-rejects-config.md) | Enrolled relays of 0.1.0 could not start after the control nodes' upgrade (T9-1) |
| [bug-old-viewer-distant-standby](bug-old-viewer-distant-standby.md) | A distant standby cost a viewer of 0.1.0 frames |
| [bug-one-refusal-fails-enrollment](bug-one-refusal-fails-enrollment.md) | One control node's refusal failed an enrollment |
| [bug-one-way-delay](bug-one-way-delay.md) | A one-way delay made late frames look young |
| [bug-open-recoveries](bug-open-recoveries.md) | T1 to T11 and LIVE-1: recoveries that still exceed 2 s |
| [bug-outdated-dashboard](bug-outdated-dashboard.md) | Outdated messages and figures, and a false alarm (DASHBOARD-2, 3, 9) |
| [bug-output-replaces-frame](bug-output-replaces-frame.md) | `encode -o frames/*.ply` destroyed the first frame (FILE-14) |
| [bug-overwritten-frames](bug-overwritten-frames.md) | At 90 or 120 fps, a native viewer overwrote each frame before it was due |
| [bug-overwritten-stage-state](bug-overwritten-stage-state.md) | Stage commands overwrote each other (ACCESS-1, ACCESS-2, DASHBOARD-1, DASHBOARD-4, OPERATOR-19) |
| [bug-padding-after-rate-dip](bug-padding-after-rate-dip.md) | Padding bursts add up after a dip of a shared link (T18-2) |
| [bug-padding-on-shared-link](bug-padding-on-shared-link.md) | Padding bursts added up on a shared link (T15-1) |
| [bug-page-rewrites-new-link](bug-page-rewrites-new-link.md) | A playing page wrote its stage into a newly opened link |
| [bug-parity-starves-relay](bug-parity-starves-relay.md) | Parity kept starved relays saturated |
| [bug-partition-oversells](bug-partition-oversells.md) | One network cut oversold a sold-out show (LIVE-13, LIVE-17) |
| [bug-partly-restored-revocations](bug-partly-restored-revocations.md) | A new relay played revoked tickets while etcd was being restored (RESTORE-1) |
| [bug-pcm-backlog-at-start](bug-pcm-backlog-at-start.md) | A PCM feed stayed late after its rig restarted (T10-2) |
| [bug-pcm-backlog](bug-pcm-backlog.md) | A stalled PCM writer left the sound seconds late |
| [bug-pcm-jitter-keeps-backlog](bug-pcm-jitter-keeps-backlog.md) | Jitter kept a PCM feed's initial backlog (T18-1) |
| [bug-pcm-moderately-fast-writer](bug-pcm-moderately-fast-writer.md) | A PCM writer at twice real time lost a third of its sound (T8-6) |
| [bug-pcm-partial-frame](bug-pcm-partial-frame.md) | A cut PCM writer turned the sound into noise |
| [bug-pcm-slow-link](bug-pcm-slow-link.md) | A PCM feed that slowed down stayed seconds late (T8-2) |
| [bug-peer-address-at-restart](bug-peer-address-at-restart.md) | A member that resumed kept its old peer address (OPERATOR-12) |
| [bug-peer-hold-not-restored](bug-peer-hold-not-restored.md) | A hold from a peer did not reach a rebuilt etcd (T22-4) |
| [bug-peer-state-erases-command](bug-peer-state-erases-command.md) | An old peer state erased a later stage command (T32-1) |
| [bug-peer-state-version-unsigned](bug-peer-state-version-unsigned.md) | A relay's key could undo a stage command (T32-3) |
| [bug-placeholder-points](bug-placeholder-points.md) | Invalid pixels shrank a recording |
| [bug-player-in-host-scene](bug-player-in-host-scene.md) | The player misbehaved in common three.js scenes (T31-3) |
| [bug-queued-handshakes](bug-queued-handshakes.md) | Queued TLS handshakes timed out |
| [bug-readded-stage-stays-ended](bug-readded-stage-stays-ended.md) | ACCESS-5: viewers stayed `ended` after their stage was added again |
| [bug-rebroadcast-current-settings](bug-rebroadcast-current-settings.md) | A rebroadcast takes the source's current settings, not the recording's (T27-3) |
| [bug-rebroadcast-hangup](bug-rebroadcast-hangup.md) | A closed terminal left a rebroadcast's stage live (T29-4) |
| [bug-rebroadcast-lacks-sound](bug-rebroadcast-lacks-sound.md) | A rebroadcast's recording is said to lack sound (T35-1) |
| [bug-rebroadcast-lifecycle](bug-rebroadcast-lifecycle.md) | A rebroadcast aborted, failed to start or left its stage live |
| [bug-rebroadcast-reads-hold](bug-rebroadcast-reads-hold.md) | A rebroadcast stalled at a long hold |
| [bug-rebroadcast-sound](bug-rebroadcast-sound.md) | A rebroadcast skipped sound without frames |
| [bug-rebroadcast-stale-settings](bug-rebroadcast-stale-settings.md) | A second rebroadcast had the first source's settings |
| [bug-rebroadcast-unconfirmed-start](bug-rebroadcast-unconfirmed-start.md) | A cut-off relay failed a rebroadcast and left its stage live |
| [bug-rebroadcast-whole-seconds](bug-rebroadcast-whole-seconds.md) | A rebroadcast played media outside its range (T29-5) |
| [bug-rebuilt-etcd](bug-rebuilt-etcd.md) | A rebuilt etcd forgot or revived records (OPERATOR-3, 4, 5, 8, 20, 21, ARCHIVE-12, 18, ACCESS-13) |
| [bug-reconnections-starve-archive](bug-reconnections-starve-archive.md) | Reconnections took all of the archive's CPU time |
| [bug-recording-after-end](bug-recording-after-end.md) | A restarted encoder adds a false gap to a finished show (T5-6) |
| [bug-recording-after-estimated-end](bug-recording-after-estimated-end.md) | A second recorded after an estimated end adds a false gap (T5-6) |
| [bug-recover-ignores-full-disks](bug-recover-ignores-full-disks.md) | `--recover` discarded newer data on full disks (RECOVER-1) |
| [bug-recovery-counts-total-outage](bug-recovery-counts-total-outage.md) | T11: the recovery metric counted a pause of all relays |
| [bug-recovery-drops-last-entry](bug-recovery-drops-last-entry.md) | A recovery of etcd after a crash drops the last confirmed commit (T33-2) |
| [bug-recovery-on-full-disk](bug-recovery-on-full-disk.md) | A recovery of etcd on a full disk lost the last confirmed commit (T33-1) |
| [bug-recovery-snapshot-before-election](bug-recovery-snapshot-before-election.md) | A recovery of etcd stopped before its snapshot was usable |
| [bug-refused-switch-evicts](bug-refused-switch-evicts.md) | LIVE-5, CLIENT-3, PAGE-6: a refused stage switch stopped the current stage |
| [bug-refused-trial-counts-as-eviction](bug-refused-trial-counts-as-eviction.md) | A refused trial counted as an eviction (EVICTION-1) |
| [bug-rehearsal-adds-gap](bug-rehearsal-adds-gap.md) | A rehearsal added a gap to the previous show |
| [bug-rehearsal-outage-fails-export](bug-rehearsal-outage-fails-export.md) | An outage in a rehearsal failed the export (T13-5) |
| [bug-rejoin-without-quorum](bug-rejoin-without-quorum.md) | An etcd member stopped to join a quorum that no longer existed (T16-5) |
| [bug-rejoining-client-hides-viewers](bug-rejoining-client-hides-viewers.md) | ACCESS-14: a client that kept rejoining let others share its seat |
| [bug-reload-loses-stage](bug-reload-loses-stage.md) | ACCESS-11, PAGE-1: a reload changed the stage and ejected the viewer |
| [bug-removed-default-stage](bug-removed-default-stage.md) | A reload was denied after the default stage was removed (T8-8) |
| [bug-removed-last-holders](bug-removed-last-holders.md) | Removing every holder hid the loss |
| [bug-repeated-end-changes-export](bug-repeated-end-changes-export.md) | A repeated end adds off-air frames to an export (T23-1) |
| [bug-restarted-parent-oversells](bug-restarted-parent-oversells.md) | A restarted parent relay oversold a show (T38-1) |
| [bug-restored-show-off-air](bug-restored-show-off-air.md) | A restored show exported no frame after `stage ended` (T32-2) |
| [bug-repeated-end-click](bug-repeated-end-click.md) | A repeated End ended the next show (T20-2) |
| [bug-repeated-end](bug-repeated-end.md) | A repeated `stage ended` added a gap to the finished show (T5-5) |
| [bug-replay-membership](bug-replay-membership.md) | Replay ignored registered archive nodes |
| [bug-replay-small-errors](bug-replay-small-errors.md) | Wrong answers of verify and export |
| [bug-restart-clears-spool-alarm](bug-restart-clears-spool-alarm.md) | An encoder's restart cleared `SpoolFilling` (T9-10) |
| [bug-restart-oversells](bug-restart-oversells.md) | A restart of all relays oversold a show (T19-5) |
| [bug-restarted-rig-disagrees](bug-restarted-rig-disagrees.md) | A rig that restarted during a one-way delay disagreed with the others (T15-3) |
| [bug-restore-hides-lost-time](bug-restore-hides-lost-time.md) | After a restore, five lost minutes were idle time (T21-1) |
| [bug-returning-relay](bug-returning-relay.md) | A relay that returned during a partition was found late (T14-1) |
| [bug-reused-address](bug-reused-address.md) | One machine counted as two nodes |
| [bug-revocation-transfer-restarts](bug-revocation-transfer-restarts.md) | A relay sent nothing while a long revocation list kept changing (T11-3) |
| [bug-revoked-list](bug-revoked-list.md) | `ticket revoke` succeeded on a list without revoking it (T21-6, T20-3) |
| [bug-rig-inherits-clock-error](bug-rig-inherits-clock-error.md) | A rig keeps a clock error that it took from another rig (T24-2, open; T34-3) |
| [bug-rig-route-change](bug-rig-route-change.md) | A longer route from a rig was taken for an encoder's backlog |
| [bug-rise-on-another-path](bug-rise-on-another-path.md) | A change of path lost a rise of the rigs' clocks |
| [bug-scaled-recording-is-cropped](bug-scaled-recording-is-cropped.md) | A recording that is scaled to fit is cropped (T20-5, narrowed) |
| [bug-scrub-repeats](bug-scrub-repeats.md) | A lost segment repeated the scrub every 10 s |
| [bug-search-drops-starting-relay](bug-search-drops-starting-relay.md) | The search closed the only relay that would get frames (LIVE-14) |
| [bug-search-fills-narrow-uplink](bug-search-fills-narrow-uplink.md) | Seed 771619: a search for relays filled the viewer's uplink |
| [bug-seat-sharing-limits](bug-seat-sharing-limits.md) | S4: a partition or a modified client lets viewers share a seat |
| [bug-second-timebase](bug-second-timebase.md) | Nodes that were cut off started a second timebase |
| [bug-sequence-scan](bug-sequence-scan.md) | Pipes hung `encode`, and the first frame decided the color range |
| [bug-shallow-buffer-loses-base-layers](bug-shallow-buffer-loses-base-layers.md) | A full shallow buffer drops one viewer's base layers (COMMANDS-1) |
| [bug-shallow-egress-buffer](bug-shallow-egress-buffer.md) | A shallow buffer held a relay at 10 frames a second |
| [bug-shared-link-churn](bug-shared-link-churn.md) | Bad seconds on a slow shared link with churn |
| [bug-shared-ticket-sleepers](bug-shared-ticket-sleepers.md) | LIVE-9: suspended viewers of a multi-seat ticket were evicted |
| [bug-shows-share-a-second](bug-shows-share-a-second.md) | Deleting a show deleted frames of the adjacent one (T29-1) |
| [bug-silent-name-server](bug-silent-name-server.md) | A silent first name server kept a stage on air (T19-3) |
| [bug-slewed-clock](bug-slewed-clock.md) | A time service that slewed a clock broke P2 (SLEW-1) |
| [bug-slow-egress-recovery](bug-slow-egress-recovery.md) | A relay recovered slowly after a short dip or loss (LIVE-4, T18-3) |
| [bug-slow-name-server](bug-slow-name-server.md) | Slow or silent name servers delayed an enrolled relay (T28-1, T26-5) |
| [bug-slow-recording-blocks-rig](bug-slow-recording-blocks-rig.md) | A recording that loads slowly stopped its rig (T31-1) |
| [bug-small-frame-psnr](bug-small-frame-psnr.md) | Some frames missed 38 dB |
| [bug-small-mtu-stays-on-udp](bug-small-mtu-stays-on-udp.md) | LIVE-12: a viewer stayed on UDP where only long datagrams were dropped |
| [bug-sound-hides-dropout](bug-sound-hides-dropout.md) | A second with only sound hid a dropout next to a selection (T17-5) |
| [bug-sparse-recording-slow-start](bug-sparse-recording-slow-start.md) | A sparse RGB-D recording took minutes to start (T35-3) |
| [bug-spool-limits](bug-spool-limits.md) | The spool dropped seconds without need |
| [bug-stale-clock-error](bug-stale-clock-error.md) | A new reference kept its clock error for good |
| [bug-stale-directory](bug-stale-directory.md) | A viewer kept stale lists of relays and stages after a failover |
| [bug-stale-relay-denies-viewer](bug-stale-relay-denies-viewer.md) | ACCESS-6, LIVE-11: one stale relay denied a paying viewer |
| [bug-stale-revocation-list](bug-stale-revocation-list.md) | A relay with an old disk played a revoked ticket (S1, part of S9) |
| [bug-stalled-live-command](bug-stalled-live-command.md) | A stalled `stage live` starts its show with a gap (T29-8) |
| [bug-stalled-log](bug-stalled-log.md) | A full log pipe stopped a node (OPERATOR-28) |
| [bug-stalled-search](bug-stalled-search.md) | LIVE-2: a stalled viewer closed each further relay before asking it |
| [bug-standby-handshakes-fill-uplink](bug-standby-handshakes-fill-uplink.md) | Handshakes with paused relays filled a slow uplink |
| [bug-start-without-encoder](bug-start-without-encoder.md) | A show that went live without an encoder had no gap (T17-3) |
| [bug-starved-decode-thread](bug-starved-decode-thread.md) | A starved decode thread kept its detail and lost most frames (T7-4) |
| [bug-starved-spare-encoder](bug-starved-spare-encoder.md) | A starved spare encoder never lowered its effort |
| [bug-stuck-calibration](bug-stuck-calibration.md) | Calibration stopped for good, or ran away |
| [bug-stuck-port-probes](bug-stuck-port-probes.md) | Stuck port probes kept a viewer from the only open port (T25-2) |
| [bug-superseded-primary](bug-superseded-primary.md) | A viewer's abandoned request ended its own stream |
| [bug-surround-downmix](bug-surround-downmix.md) | Surround channels reached the wrong ear |
| [bug-suspected-p1-mismatches](bug-suspected-p1-mismatches.md) | Suspected P1 mismatches did not reproduce |
| [bug-switch-back-evicts](bug-switch-back-evicts.md) | A return to the admitted stage was refused as `Full` |
| [bug-switches-evade-seat-limit](bug-switches-evade-seat-limit.md) | ACCESS-7, PAGE-2: stage switches evaded the seat limit |
| [bug-timebase-repeats](bug-timebase-repeats.md) | Two quick restarts stepped the timebase back |
| [bug-tombstone-not-copied](bug-tombstone-not-copied.md) | An empty disk did not get a tombstone |
| [bug-travelling-sequence](bug-travelling-sequence.md) | `encode` refused a sequence that travels kilometers (FILE-TRAVEL) |
| [bug-trial-releases-capacity](bug-trial-releases-capacity.md) | A lost trial resold a moved viewer's capacity (T14-2), and a dead relay kept it withheld |
| [bug-trials-on-isolated-relays](bug-trials-on-isolated-relays.md) | Seeds 771766 and 1100: trials filled relays that were cut off |
| [bug-undated-show-limits](bug-undated-show-limits.md) | A show without an exact start or end hid its lost seconds (ARCHIVE-26, T9-2a) |
| [bug-undated-stage-change](bug-undated-stage-change.md) | An undated stage change rewrote what was on air |
| [bug-undecodable-delta-forms](bug-undecodable-delta-forms.md) | `encode` wrote delta forms that `decode` rejected (FILE-1) |
| [bug-unreachable-rebroadcast](bug-unreachable-rebroadcast.md) | A rebroadcast that no encoder reached exited 0 (T9-7) |
| [bug-unreadable-archive-file](bug-unreadable-archive-file.md) | One unreadable file stopped repairs |
| [bug-unreadable-frame-record](bug-unreadable-frame-record.md) | A frame record that was read could be written unreadably |
| [bug-unreported-show-end](bug-unreported-show-end.md) | A show without its end looked complete |
| [bug-unsaved-peer-hold](bug-unsaved-peer-hold.md) | A hold that came from a peer did not outlast a restart |
| [bug-unsigned-backup-waits-for-encoder](bug-unsigned-backup-waits-for-encoder.md) | A backup of 0.1.0 restored its stages only once an encoder ran (T11-1) |
| [bug-unsigned-restore](bug-unsigned-restore.md) | A backup of 0.1.0 lost its revocations, and an encoder's key could write any (OPERATOR-4, S6) |
| [bug-unsynced-spool-log](bug-unsynced-spool-log.md) | A power loss cost an encoder 2.5 s |
| [bug-up-refuses-earlier-directory](bug-up-refuses-earlier-directory.md) | `up` refused the directory that 0.1.0 made with the same options (T30-1) |
| [bug-upgrade-adds-show](bug-upgrade-adds-show.md) | A show during an upgrade gained a one-second show (T30-4) |
| [bug-upgrade-rewrites-on-air-time](bug-upgrade-rewrites-on-air-time.md) | An upgrade changed what an old recording had on air (T9-3, T13-4) |
| [bug-uplink-outage-layers](bug-uplink-outage-layers.md) | An uplink outage was recorded with the base layer only |
| [bug-vanished-neighbors](bug-vanished-neighbors.md) | Viewers that vanished from a relay's subnet blocked its socket (T7-3) |
| [bug-verify-counts](bug-verify-counts.md) | Wrong missing-frame counts of verify |
| [bug-verify-ignores-commit-records](bug-verify-ignores-commit-records.md) | `replay verify` ignored damaged commit records (T29-7) |
| [bug-verify-silent-node](bug-verify-silent-node.md) | A node that went silent slowed `verify` and interrupted a rebroadcast |
| [bug-viewer-clock-step](bug-viewer-clock-step.md) | A step of a viewer's clock was taken for a queue |
| [bug-viewer-id-collisions](bug-viewer-id-collisions.md) | Viewer ids had 32 random bits |
| [bug-viewer-page](bug-viewer-page.md) | Faults of the viewer page and the player (PAGE-3, 4, 5, 7, 8, 9, CLIENT-13) |
| [bug-viewer-stays-on-late-relay](bug-viewer-stays-on-late-relay.md) | A distant viewer stayed on a relay whose frames were too old |
| [bug-websocket-preference](bug-websocket-preference.md) | CLIENT-12: a viewer that preferred WebSocket never tried UDP |
| [bug-wrong-ticket-revoked](bug-wrong-ticket-revoked.md) | `ticket revoke` revoked another id (ACCESS-15) |
| [correctness-cost](correctness-cost.md) | What the fixes of 0.2.0 cost together |
| [leads-archive](leads-archive.md) | Suspected bugs of the archive |
| [leads-packaging](leads-packaging.md) | Leads on packaging and `up` that are no bugs |
| [test-review](test-review.md) | Review of changed tests |
