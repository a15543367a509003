# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Figures here date
from when they were measured; the current ones are in [docs/performance](../docs/performance).
Each bug's cause and fix has an entry in [bugs/](bugs/README.md).

## System

| Entry | Subject |
|---|---|
| [architecture](architecture.md) | One implementation for sockets, the browser and the simulator |
| [baseline](baseline.md) | The commit and figures that later gains are measured against |
| [baseline-large-shows](baseline-large-shows.md) | A band, an ensemble, a worldwide audience and the arena on 32 cores, and where the time goes |
| [release-figures](release-figures.md) | The performance tables of release 6c8a6fd, and superseded ones of later commits |
| [earlier-figures](earlier-figures.md) | Performance tables of 0.1.0 and 0.2.0, and comparisons with them |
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
| [encoder-allocator](encoder-allocator.md) | TCMalloc and a resident heap against page faults at a cut; no trial of a busy encoder |
| [tile-design](tile-design.md) | One stage on many encoders: margins, tracking, missing tiles and the base layer |
| [tile-planning](tile-planning.md) | Who plans tiles, how many, saturated and cold tiles, spares against hot standbys |
| [tile-time-table](tile-time-table.md) | Where the time of a tiled frame goes: page faults, repeated tiles, hard cases, a tile's calibration |
| [tiled-audiences](tiled-audiences.md) | Why tiled stages failed with large audiences, and what tiles cost a relay |
| [tiles-to-viewers](tiles-to-viewers.md) | One selector for all tiles, tile blocks, late tiles, and scoring them |
| [unbuilt-decoder-designs](unbuilt-decoder-designs.md) | A temporal context for geometry, skipping hidden surface, and decoding on arrival: measured, not built |
| [repeated-cells](repeated-cells.md) | The temporal filter, geometry deltas, repeated slices and block tracks |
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
| [dialer](dialer.md) | A bounded sample of relays, a census of those with frames, the freezes on crowded hosts, and one dialer for all handshakes |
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
| [correctness-cost](correctness-cost.md) | What the fixes of 0.2.0 cost together |
| [release-check](release-check.md) | 0.3.0 against the data, programs and docs of 0.2.0, and as a new user meets it |
| [test-review](test-review.md) | Review of changed tests |
