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
| [bug-hidden-test-failures](bug-hidden-test-failures.md) | Tests hid failing scenarios and skipped upgrades (known X1, X2, X3, X13) |
| [bug-layer-limit-reference](bug-layer-limit-reference.md) | `decode --layers` failed on a valid file (FILE-2) |
| [bug-output-replaces-frame](bug-output-replaces-frame.md) | `encode -o frames/*.ply` destroyed the first frame (FILE-14) |
| [bug-overwritten-frames](bug-overwritten-frames.md) | At 90 or 120 fps, a native viewer overwrote each frame before it was due |
| [bug-reused-address](bug-reused-address.md) | One machine counted as two nodes |
| [bug-stale-clock-error](bug-stale-clock-error.md) | A new reference kept its clock error for good |
| [bug-timebase-repeats](bug-timebase-repeats.md) | Two quick restarts stepped the timebase back |
| [bug-undecodable-delta-forms](bug-undecodable-delta-forms.md) | `encode` wrote delta forms that `decode` rejected (FILE-1) |
| [bug-uplink-outage-layers](bug-uplink-outage-layers.md) | An uplink outage was recorded with the base layer only |
| [bug-queued-handshakes](bug-queued-handshakes.md) | Queued TLS handshakes timed out |
