# Design review

Twice, a model that had written none of the code reviewed its structure, checked every change to an existing test, and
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
