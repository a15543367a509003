# Design review

Three times, a model that had written none of the code reviewed its structure, checked every change to an existing test, and
compared the docs with the code.

## Release 0.1.0

Figures are simulated, on commit 8be5df3, with each file's own seed.

### What was read

One frame, from `rig_server` through `rig_subscriber`, `frame_matcher`, `capture_pipeline`, `encoder_node`,
`media_merger`, `viewer_shard`, `viewer_sender` and `viewer_client` to `display_gate`. One failover, from
`freshness_monitor` through `failover_policy` and `relay_selector` to `join_policy`. Both read in one direction. Also the
role wiring of both engines, the configuration, the commands, the C API, tickets and the browser's driver.

The codec's kernels, fusion and archive replication were covered only by searches for unused declarations, repeated
lines and names. The 45 longest repeats are interface declarations, Highway preambles and lines that only share a
shape. The only environment variable that the code reads is the documented `VOXCAST_CONFIG`.

### Fixed

| Finding | Change |
|---|---|
| Nothing could set a recording's scale, intrinsics or depth unit, but the docs implied it | Options removed |
| The fan-out benchmark had its own port allocator, which checked TCP for trials that bind UDP | `PortAllocator` |
| Hand-written case conversion and trimming; repeated membership lookups | Boost; `find_node`, `find_stage` |
| The simulated encoder ran fusion and encoding in series, after the real one had begun to overlap them | Aligned in daf6193 |
| Relays matched two encoders' timestamps within 4 ms, while the display gate allowed for 25 ms | Half a frame interval, in 1ec2f0c |
| Four naming patterns for command factories | `add_NAME_command` |
| The docs named a missing scenario, wrong alert names and a wrong thread count, omitted that failover may exceed `max_viewer_count`, and never defined F1 to F3 | Corrected |

### Left as it is

| Finding | Why |
|---|---|
| `loadtest/network/burst_socket` batches UDP, as `transport/datagram` does | It needs a source address and a kernel timestamp for each packet, which would slow the relay's path |
| The fan-out benchmark and the load test each read a process's CPU clock | Four lines, not worth a dependency |
| `ViewerShard` handles control messages, schedules sends and reports | The best candidate for a split; all three share its session table |
| `PlayoutBuffer` repeats the display gate's 30 ms margin | `delivery` cannot include `client`. A mismatch would waste decodes, but not break P2 |
| Some methods are a bare verb, such as `FrameDecoder::decode` and `EventLoop::run` | The class supplies the noun |
| ES256 signatures are verified with OpenSSL calls, not by the JWT library | The library parses unverified JSON first, and the key on every call |

### Changes to existing tests

The question for each was whether the replacement is as strict. Where reading could not decide, both versions were run.

| Commit | Change | Verdict |
|---|---|---|
| ba307b1 | `rig_faults`: three faults last 5 s instead of 3, and a crash 1 s instead of 2 | Stricter. In the old timeline no 2 s window counted, so a required P5 criterion had no value. The old file meets all the others |
| 1afb7c6 | `shared_link`: a key moved to another table | Same workload |
| 04bb4a0 | `slow_decoder`: the content turns light again at 24 s | **Weaker.** Age drift is 22 ms, against 44 ms in the old file and a target of 34. Restored in d8951d7, with the miss |
| ba05606 | `rate_drop_heavy`: 8 performers and a faster decoder | Stricter: 42.5 Mbit/s flows before the drop, and the freeze is 211 ms |
| d85ad13 | The same file with 4 performers | **Weaker.** 26.7 Mbit/s flows instead of the stated 40, and the freeze is 89 ms. Restored in d8951d7 |
| ca81574 | The freeze limit on a fading link went from 200 to 300 ms | Weaker, accepted. By its author's measurements, 200 ms never passed: the freeze is 248 ms, and 547 ms without the forecast under test. 300 ms is the product's target |
| 969d23f | The C rig's position is the center of its bounds, not the mean | As strict: a wrong translation moves both equally, and the tolerance is still 8 cm. Bounds react more to stray points and less to interior holes. Neither checks the scale |
| 03ada3e | A sleeping viewer: relays restart in mid-sleep, not at its end; the limit is 300 ms, not 1,000 | **Weaker,** although it reads as stricter: the old timing freezes for up to 539 ms. Since 34d54ac both run |
| 5a2adf7 | An assertion on a redirect was removed | Stricter: a new test checks both when a relay redirects and when it does not |
| 2fce22f | The hidden-tab test uses a really hidden tab | Stricter: the old test hid nothing. No test freezes the page's worker |
| 16ea7af | A join that falls in a viewer's pause waits for its end | As strict. A suspended viewer sends nothing, so the cluster had not refused it |
| 1ec2f0c, f4516bc | Timestamps 15 ms apart instead of 1; confetti flakes instead of single voxels | Stricter inputs, and an exact count instead of a range |
| fcb2f82, d68e085 | A smaller soak scale and a promise check were added | Nothing existing changed |
| 16a41db | TSan runs the unit tests of nine modules, not all | **Weaker.** `codec`, `fusion`, `rig`, `node`, `scenario` and `loadtest` also use threads. The first three were added back. `scenario` failed with reports inside oneTBB, whose Debian build is not instrumented, so its users and the live cluster run under ASan only |
| 7ba080b | Failover admits 25% more viewers | A design change, in [overload.md](overload.md). The counts are still exact |
| 6e6d134, e0a714d, 3c96ae1, 262f989, 700d3e7 | Expected values follow a change of policy or of fusion | Still exact comparisons |

The generator of random scenarios has not changed since its first commit, so no failure was removed by narrowing it.
It leaves out some faults, such as a download that fills a deep buffer;
[the simulator's page](../docs/simulator.md#generated-scenarios) lists them.

## Changes since 0.1.0

The review read the whole diff of `src/` from 7ff7728, and the changes to existing tests and scenarios. New tests and most of
`tests/promises` were only sampled. The paths of a frame and of a failover still read in one direction. Two earlier findings are
resolved: `FanOut` has left `ViewerShard`, and the load test shares the transport's UDP batching. The only new identical run of six lines
or more is a Highway preamble.

### Defects

The first was reproduced; the others were found by reading.

| Finding | Fixed in |
|---|---|
| The scan for a sequence's color range consumed a piped input, which 0.1.0 could encode | 63c0edf |
| `stage live` could take its time from no node at all, and then expose stored off-air frames. No test covers that timing | bc0f2a6 |
| `stage add` wrote "live" if any one node was live | 1ec69cf |
| `may_resume()` dereferenced an empty range with one control node, and could prevent a quorum with five | 9605e8e |
| An overloaded encoder divided its sample limit among dead and audio-only rigs too | 0268b6a |
| Only the real transport dropped handshakes under saturation, so simulations omitted that cost | Both now use `SaturationDetector` |

### Left as it is

| Finding | Why |
|---|---|
| `ViewerSender` has over 400 lines, and also decides when to skip frames and to merge blocks. A rate limit of 0 means "CPU-saturated", and sends more frames than a small limit | It grew with late overload fixes. The best candidate for a split |
| `FailoverPolicy` has several separate rules for overloaded relays | Each has a measured failure in [viewer-failover.md](viewer-failover.md) |
| The simulated encoder drops a frame that waits; the real one emits its base layer | The simulation is the pessimistic side |
| A Protocol Buffers loop for etcd's log, and a seccomp filter, are written without protozero and libseccomp | Each is about a dozen lines |
| The simulator, the encoder and the load test each tune glibc's allocator | Their settings differ |
| An event loop counts the first handler after a sleep as idle time | A saturated loop does not sleep |

### Changes to existing tests

No file in `scenarios/` was changed, and neither was the generator.

| Commit | Change | Verdict |
|---|---|---|
| 725c7df | The independent P1 check compared frames with their source within a tolerance, instead of with the archive bit for bit | **Weaker.** A skipped color prediction passed it. Since ab37a94 both run |
| c916710 | `venue.toml` crashes the busiest root instead of the busiest relay | **Not equivalent.** Harder for the tree, but it may displace fewer viewers, so results before and after are not comparable |
| 6851ec2 | `tests/promises/scenarios/sold_out.toml` requires join answers within 2 s only until 38 s | Weaker, accepted. A new viewer knows two relays, and both can be silent from 40.5 to 44.5 s |
| 281fc69, 195d0a4 | The simulated encoder has a parallelism of 4 instead of 2.5, and lower costs for each point | Easier, accepted. Its author measured 4.25 on the default eight threads, and the real encoder became faster |
| 642eb00 | The simulated `cpu_limit` is a token bucket | It read as easier, but measured harder: 20.0 against 25.5 fps ([overload.md](overload.md)) |
| 2abbd22 | `recovery_max_ms` stops during a viewer's pause | Stricter in two cases and weaker in one ([scenario-metrics.md](scenario-metrics.md)) |
| 1041e6d | The simulated memory metric subtracts more of the harness's own memory, including an estimated 160 bytes for each segment | Weaker by that estimate's error. The real soak does not depend on it |
| 34be32e | `disk_full` no longer fails the creation of a file | Weaker, accepted: the format specifies writes |
| 642eb00, 976c435, 97b5f10 | Tests of the relay's and the encoder's overload policies and of the tree follow new mechanisms | As strict. The limit on pongs left with its mechanism |
| a95bed4 | Four lenient readings of the fault metrics were removed | Stricter |

## Changes since c8ba50b

The review read the whole diff of `src/` and `tests/` up to 82c0ece, and the pages in `docs/` outside `performance/`. It built nothing,
and ran one scenario. The paths of a frame and of a failover still read in one direction. `ViewerSender` and `FailoverPolicy` are now
split, the longest source file has 344 lines, and the change repeats no run of six identical lines.

### Defects

All were found by reading, and none was in a release.

| Finding | Fixed in |
|---|---|
| A pending DTLS handshake sent its flight again to any source. That allowed about 70-fold amplification, and a session at a forged address | 457587a |
| With False Start, a playing session closed after 5 s if the server's Finished was lost and a saturated relay dropped the repeats | 457587a |
| Each expired session withheld capacity, so one ticket that kept rejoining and leaving silently could close a relay | 6d9f8d3 |
| An exception in a `WorkerPool` job was stored in a future, and stopped the pool without ending the process | c58bd5b |
| `stage remove` could not succeed while any encoder and any relay were down | 9292ad3 |
| An encoder whose stage restore was refused never registered | 9292ad3 |
| A restored stage could have a time that overflowed, or that no message could carry | 9292ad3, 4b38932 |
| An automatic etcd recovery stayed armed after a refusal, so an older log could recover once the newer one missed an answer. Its check parsed the log ten times a second | 9a0f3f5 |
| A trial that a stall had started could move a viewer to a relay with a higher load | 6d9f8d3 |
| A sender that had seen an overlong queue stayed at 6 frames a second if feedback then stopped | 5a6efcf |
| A session's "starting" flag outlived its request; the base layer's colors could skip their last usable step | 7f6a808, c58bd5b |

### Left as it is

| Finding | Why |
|---|---|
| Enough distinct tickets that expire within 10 minutes make even an empty relay refuse new viewers | A bound let each group of sleepers enlarge the show ([load-balancing.md](load-balancing.md)) |
| An encoder's key can write any stage record, and its settings are not validated | A control node cannot tell a rollback from a forged record. `docs/security.md` says so |
| A relay may skip down to 10 frames a second, where it stopped at 17; P5 is checked at 15 | Below that capacity, the higher floor overflowed the egress and delivered fewer |
| `LoadPolicy::get_rank` ignores `EgressLoad`, so a failover goes to the nearest standby and is balanced afterwards | Not changed; the sold-out scenarios pass |
| The time from a frame's arrival to its display is estimated separately in `client` and twice in `delivery` | `delivery` cannot include `client`. Only the display gate decides P2 |
| `WorkerPool` is hand-written, where it wrapped Asio's | Asio's idle threads never exit, and a CPU limit by signals wakes each of them ([encoder-overload.md](encoder-overload.md)) |
| `EffortController`, `EgressGovernor` and `RateController` each gained several tuned rules, and a relay's response to CPU starvation is spread over the transport, the shard, the sender and the subscriber | Many were measured only together. The best candidates for simplification |

### Changes to existing tests

No scenario that c8ba50b had in `scenarios/` was changed, and neither was the generator of `simulate-random`.

| Commit | Change | Verdict |
|---|---|---|
| b186ade | `venue.toml` crashes the busiest relay and a root together | Stricter |
| 259fea1 | Geometry error ignores a point beside an outlier only within 61 mm | Stricter |
| 6bf7e02 | The independent check adds browser sound, stage switches in the browser and predicted display times | Stricter |
| 5373865 | The load test's drifting cameras turn back at 3/8 of a frame, and frames are matched to captures differently | **Weaker** after 125 s at 100 ppm, as in `soak.toml`. It followed an order violation that its author traced to the harness. Only a unit test of `FrameMatcher` now covers whole frames of slip |
| 4c2893a | A simulated encoder that limits its rigs pays for fewer samples | **Easier:** `starved_standby.toml` went from 6 to 22-28 fps. The cost is fitted to real runs, so only those are evidence |
| cec779d | The simulated handshake and the client tests' fake one take one round trip instead of three | Easier, accepted: the real one changed, and tests of both expect the same times. The client tests omit the cookie's round trip |
| 6d9f8d3 | A real relay readmits handshakes gradually after saturation; a simulated one does not | The simulation is the optimistic side |
| 03eb315, 6c06910, d4e04fb | Without privileges, nodes run at nice 19; viewers have larger socket buffers; egress diagnostics omit start-up | As strict. No criterion changed, but `egress_mbps_ROLE` is not comparable with earlier runs |
| 46377ab | The egress governor's test expects 90% to 100% of the capacity, not 95% to 105%, and recovery in 2.5 s, not 5 | Weaker on utilization, stricter on loss and recovery |
| 46377ab | The tests of frame skipping follow the new mechanism; the one that stopped repairs left with its rule | **Weaker** until 6d9f8d3: nothing pinned 20 fps under CPU saturation |
| 46377ab | Failover admits twice the capacity, not 1.25 times | A design change. The counts are still exact |
| cec779d | An unvalidated address may get three times what it sent, not less than it | A design change. The old assertions run once the budget is used up |
| 5045c5a, 65376dc | An overloaded encoder gets 150 ms for a frame, not 100; a probe pauses behind a delayed frame, not behind any | Looser, with their policies. Since c58bd5b the second is checked on both sides |

Four tests that are new since c8ba50b were changed by their authors:

| Commit | Change | Verdict |
|---|---|---|
| 5a6efcf | `shared_link_drop_at_failover.toml` has seed 5, not 1 | It hides no failure: seeds 1 to 6 pass on 4389aa8 |
| 5a6efcf | The overlong queue's test ends without feedback and at 18 fps, not with it and at 20 | A harder fault and a looser limit |
| 570bb8e | `sold_out_sleepers.toml` allows 24 viewers; its draft allowed 20, and the run reached 22 | **Weaker** than its draft. The old code fails it, with 26 |
| 1d56a88 | Browser sound below the lowest stage's tone is ignored | As strict for any stage's sound |

## Changes since b81d6ba

Read without having written any of it: the encoder's three steps; the tANS, tile, range, motion and point-output kernels, for
malformed input; the spool's log; `cluster/outbound`; certificate renewal; the relay, client and playout changes; and the changes to tests,
the harness, the scorer and the simulator. Fusion, the encoder's kernels and the sender were read in part. No sanitizer was run for this review.

No data race, dangling reference or out-of-bounds access was found. A script that compared the commonly used standard symbols of each file with its
transitive includes found none missing. `duplicates` found only lists of constants, fields and overrides.

### Defects

| Defect | Fix and test |
|---|---|
| A rig that polled a control node with an encoder's address took its route, and cut the archive off from that spool | Routes are keyed by address and role. `RigThatClaimsAnEncodersAddressFirstDoesNotDisplaceIt` |
| Any relay, also an enrolled one, could make an outbound-only encoder start 64 more handshakes with each message | 64 may be pending. `LimitsThePendingConnectionsOfOneNode` |
| docs/security.md said that a control node's key can read an outbound-only node's spool. It can also delete from it | Stated |
| `StarvedPipelineKeepsOnlyTheNewestFrame` raced with the fusion thread, by reading; 3,000 runs passed | It waits for the dropped frames |
| A bandwidth limit above 5 Mbit/s disabled the path probe's lower one | The lower applies. No test |
| Two declarations without definitions, an unused Exp-Golomb code and adaptation rate, three false statements in docs/simulator.md | Deleted or rewritten |

### Left as it is

| Observation | Reason |
|---|---|
| A rig can claim another rig's address at a control node, and an encoder another encoder's | A direct connection also checks only the role |
| If an encoder restarts within a second, and its disk then stalls until that second is cut, the earlier run's log of it is ignored | Needs both faults; those frames were not reported archived |
| A starting relay without a control node accepts another relay's revocations, so any relay's key can make it refuse a ticket | A relay's key can already change a stage's state |
| A renewal saves a changed configuration or `ca.crt`, but only a restart applies them | Renewal used to restart the relay |

### Changes to the harness, the scorer and the simulator

| Commit | Change | Verdict |
|---|---|---|
| 2a11bfc | Viewers get 16 relay addresses, not 3; the first three are drawn as before | **Easier,** accepted: it is the documented deployment, and first contacts stay uneven. All of the join's gain from 8.4 to 0.6 s comes from it, none from code. With up to 16 relays, every viewer now knows all |
| 0bf86dc | A browser's frame age is sampled at its own display phase | Up to 17 ms **lower,** and correct: the old grid had ticks that no display has. The page probe still charges each frame the refresh after it was drawn. Not comparable with earlier browser figures |
| b3741e4 | Chromium runs at the priority of native decoders | **Easier** for browsers and harder for nodes. Accepted, since a browser stands for another device. Not comparable either |
| bda8fb9 | A viewer that does not decode runs up to 100 ms ahead of real time | As strict: its packets keep their arrival times, and its answers their departure times |
| a5c941f | Simulated decoding and encoding cost about half | **Easier.** The costs are fitted to the faster codec, within 10% and 13%. The simulator also charges exactly the cost that the sender predicts, so only real runs are evidence of detail |
| 4ef38f7 | Simulated fusion takes 26 ns for a sample, not 33 | **Easier,** after the faster fusion. This review measured neither fit |
| 38b81c0 | The simulated encoder queues frames, and overlaps the fine layers | Follows production, without its overlap of fusion |
| 2d596e1 | A simulated relay readmits handshakes gradually | Stricter |
| 6325e59 | The spool's logs are unsynced | Both engines discard them at a power loss |

### Changes to existing tests

| Test | Change | Verdict |
|---|---|---|
| `FindsTheLastTenOfTwoHundredRelaysWithinTwoSeconds` | Random survivors and 12 seeds, not every twentieth and 6; still 2 s | Stricter. Its new browser variant allows 4 s, which its 12 seeds meet, but 100 seeds reach 6.9 s: that is no bound |
| Enrollment | The other relay is stopped, and the viewer is not retried | Stricter on readiness and renewal: no refusal is allowed. Neither version shows that a viewer with a choice stays on a relay that has just become ready |
| Load test's faults | Three restarts in the logs replace `archived_frame_fraction < 1` | As strict. The old assertion required a loss that the spool prevents |
| Browser, P2 | The animation callback's start plus 17 ms, not the time of the frame's event | Stricter for a callback under 17 ms, **weaker** for a longer one. The load test and the independent check still use the later time |
| Browser, others | Waits for conditions; a ticket lasts 20 s, not 10, and still expires; `/webrtc` requests to standbys and their errors are ignored | As strict |
| Independent check, 6325e59 | No exclusion before an encoder's crash; 4 s, not 3, before the spools are copied; a looser color rule without a track | The first is stricter and needs the second. Since 2f830e9, the third applies only to a frame that equals a reference decode, and the check is stricter throughout |
| The gate, fac5e79 | A new `gate_baseline.json`, with 7 seeds for each file, not 10 | **Weaker.** `SlowSharedLinksAreNoWorseThanTheBaseline` had failed against the old one. The new one accepts more bad seconds in `shared_link_churn` (0.8% to 1.4%), `slow_decoder` (0.05% to 0.9%), `policer_after_suspension` (1.0% to 4.5%) and `encoder_sequence` (7.9% to 10.3%), and 3 dB less luma in `probes_on_starved_relays`. It is stricter on bad seconds in 6 files, and on switches in 27. |
| `sold_out_last_relay.toml`, cfd1fdf | Moved unchanged from `regression/` to `marginal/` after its seed missed P3 by 61 ms | **Weaker.** `make test` no longer runs it, and only `make gate` does. The failure is not fixed |
| `probes_on_starved_relays.toml` | Unchanged | Its seed passes by chance: about one seed in four fails, as on b81d6ba |
| `IntegerCoordinatesReturnExactly…` | The base layer has about a quarter of the points, not under a quarter, at checked positions | Looser on the count, stricter on positions |
| Capture pipeline | Superseded frames keep their layers | A design change; the counts are still exact |
| Effort controller | Base-only after a backlog of 200 ms, not 150; overloads of 120 and 150 ms, not 70 and 100; samples may double, not grow by 1.3; tests of the small-scene and slow-frame rules left with them | **Looser,** with the policy. The recovery times of 1.7 and 3 s are unchanged |
| Level and unit selectors, reference tracker | Tests of the delayed rise, the per-frame decode limit and the count of chain breaks left with those rules | No unit test now limits how often a level rises; the gate's switch counts do |
| CPU governor | A utilization of 0.85 is a load of 0.99, not 0.85 | A design change, with a tighter tolerance. The egress governor lost five rules and no test |

## Virtual networks

`TestSession` and `FakeCluster` had their own event queues and link models. Both now run on `tests/cluster/virtual_network.h` and its
`VirtualLink`. A temporary hash of each run's displayed frames and their times was equal before and after in both suites.
Moving them to the simulator's transport was rejected: its handshakes, keepalives and timing would have changed every test's workload.
`VirtualUdpNetwork` stays, because it carries real DTLS datagrams below the `Transport` interface.
