# Independent check of the promises

## Problem

The scenario checkers were written beside the product and link its classes, so they can share its wrong assumptions.
They also do not run the commands that an operator types. `tests/promises/` was written separately, and uses only the C
API, the browser page and the command line. Its scenario files were written from the five promises and the scenario format.

## Promises and checks

| Promise | Check |
|---|---|
| P1 | Each displayed cube holds source voxels that no other cube holds, and together they cover the source. With one encoder, or with the encoders' spools, the points also equal a decoding of the stored frame, bit for bit |
| P2 | Capture times increase, the content advances with them, and the age against a camera's own clock is 0 to 400 ms |
| P3 | No viewer goes 2 s without a frame or without sound while it runs, has a path and is on air |
| P4; replay works with one machine down; a backup restores | Each hash from `replay follow` equals the XXH3 of the exported bytes: during each storage fault, at the end, and after a restore on empty disks. Ten frames are compared with the source |
| A node with an old, empty or damaged disk catches up | Three verified copies again within 60 s |
| P5; an expired ticket still fails over | No admitted viewer is refused. 15 fps on every link, except for 2 s around an event |
| Smooth playback; a drain is invisible | On loopback, 27 fps without a fault, and no gap over 100 ms during a drain |
| Nothing off air reaches the audience, who watch from `stage live` on | No frame or sound captured off air; a frame within 400 ms of the command's return |
| A ticket opens only its stages; a switch takes effect | Each frame and each 10 ms of sound identifies its stage by its content |
| One archive fault leaves no gap | Every frame displayed outside an encoder or relay fault is archived, and `replay follow` prints it |

## Can the checks fail?

Each run inserts 28 violations into its own record, one at a time, and requires that each is detected. Three broken
builds of the library were also run, on about 6,000 frames each:

| Defect | Exact check | Source check | Content check |
|---|---|---|---|
| Every 30th delta has the wrong reference | 0: the decoder rejects the payload, so nothing wrong is displayed | 0 | 0 |
| The same, with the decoder's error ignored | 139 | 38 | 296 |
| Every 300th color prediction is skipped | 2 | 0 | 0 |

The source check works with any number of encoders and with head poses, but tolerates color quantization: a mean square
error of 32, and 128 in the base layer. Correct runs reach 19 and 84; the last defect gave 7. It also allows 15% missing
voxels up to 6 layers, where an encoder may subsample; the most seen was 9.5%. It first replaced the exact check, which
was a mistake. Both now run.

## Before release 0.3.0

A reviewer (a model) that wrote none of the features listed their promises from the brief and the docs. All runs are real processes on 4 or 8 cores, at real-time priority, on a machine with a load of 40 to 190. The runs from `47178290` on, and one of `stages` before, kept their files in memory, since the shared disk stalled etcd.

| Promise | Checked by | Result |
|---|---|---|
| P1 to P5, and the table above | Every profile | See the runs below |
| Slices: any mix of rungs is a complete surface, and equals a decoding of the archive | `tiles`, with head poses | Holds |
| Tiles: each cell has one source; the base layer replaces a missing tile; P3 when a tile's encoder fails; the report's hash covers the tiles | `tiles` | Holds; the longest gap was 219 ms. The time until detail returns is not judged |
| The command log: a hold or revocation outlasts restarts, and a lost or rolled-back etcd; nothing off air reaches the audience or an export | `off_air`, `rollback`, `revocation`, `machines`, `corruption` | Holds |
| A confirmed hold outlasts a crash of everything and the loss of all disks but one | A script | 12 of 12 |
| Slots: a full cluster refuses new viewers, and evicts nobody in a region's loss | `sold_out`, `overload` | Holds: 15 of 22 and 8 of 14 were admitted. SLOT-1 was not tried |
| The dialer: a viewer finds a relay within 2 s after outages, address changes and the replacement of every relay | `outages`, `roaming`, `replacement`, `venue` | Holds. Its limits on handshakes were not measured |
| Rewinding: recorded frames equal the archive's; order between seeks; a seek reaches its second; playback outlasts a relay's or storage machine's fault; nothing off air, for the crew either | `rewind` | Holds. Up to five frames that were already decoded follow the change of `seek_count`. A short pause of a live viewer resumes up to 4 s earlier |
| A static export plays every on-air frame, and has no frame or cue of a hold and no key; it works with an archive node down | A script, with a hold during an encoder's crash and an archive node's pause | Holds: 344 of 344 frames |
| Cues: unchanged, once, not before their frame, through failovers, and never from off-air time | `cues`, `rewind` | Holds. Their order is not checked |
| Viewing records: one viewing a show, each relay named, and seconds, freezes and bytes as the viewer saw them | `viewings` | Holds |
| A report is complete or says that it is not | A script that replaces the archive's disks one at a time | **Broken, and fixed:** [every record was lost](viewing-records.md#lost-copies), with `is_complete: true` |
| Rate caps apply to a ticket, and to a stage's viewers while they watch and after a failover | `viewings`; a script | Holds: 1.1 to 1.4 Mbit/s under a stage's cap of 1.5 |
| An API token does only what its scopes allow, ends at its revocation or expiry, and is neither stored nor logged | A script of 99 requests and five limits | Holds |
| `render` cuts holds out, keeps the old file if it is cancelled, and continues through a failover | A script | Holds: 240 frames in 8 s, none repeated |

Each of the 14 new checks detects a violation that the run inserts into its own record. The scripts have no such test. `spool_reader.py` could no longer parse a frame with a table of errors; it shares a parser with the archive's reader now.

### Runs

| Commit | Profiles and seeds | Result |
|---|---|---|
| `d31b11eb` to `c5bd7bf6` | `rewind` 41001 and 41102, `viewings` 41002 and 41008, `cues` 41003, `two_encoders` 41007, `outages` 41101, and from 41103 on `sold_out`, `off_air`, `rollback`, `revocation`, `machines`, `relays`, `overload`, `roaming`, `corruption`, `venue`, `replacement`, `slow_encoders`, `tickets`, `links`, `venue_backfill` | No violation; ages up to 380 ms, and gaps up to 772 ms |
| | `three_encoders` 41118 | Two viewer-seconds of 26 frames, while the recorder stalled |
| | `slow_encoder` 41120 | **P5 fails:** 4 fps while the only encoder shares its core with real-time busy loops, which stop it for 100 to 300 ms at a time (BASE-1). `a6c2e31f` fails too, with 4 fps at a quarter of a core, but 8 instead of 4.5 at half. Twelve steady viewer-seconds were slow. Also 72 frames over 400 ms; see below |
| | `stages` 41112 twice, `switches` 41116, on 4 cores | **No result:** `replay verify` never finished. Three stages probably saturate those cores |
| `47178290` | `stages` 41112, on 8 cores | One suspended viewer was killed by a SIGHUP as the shell that had started the run exited. The other nine had no violation |
| `c5bd7bf6`, `47178290` | `tiles` 41006 and 41009 | No violation, but the first was too short for a hold. Seeds 41004 and 41005 served to write the profile |
| `c103cf8f`, the last change of code | `links` 42003, `viewings` 42004, `cues` 42005, `sold_out` 42006, `machines` 42007, `rollback` 42008 | No violation; ages up to 336 ms, and gaps up to 210 ms |
| | `two_encoders` 42009 | Three viewer-seconds of 26 frames during the backfill, while the recorder stalled |
| | `tiles` 42001, `rewind` 42002 | P1 to P5 hold. Three reports of the new checks; see below |
| | On 8 cores: `switches` 42010, with a browser, and `stages` 42011 | No violation; gaps up to 419 ms |
| | The scripts of the first table, and eight of the old bugs' scripts on holds, seats and the archive | All pass, the replaced disks included |

Four reports were traced to the checker. It is **not corrected,** so these profiles can fail on other seeds too.

| Report | Cause |
|---|---|
| `check_p2_age` in `slow_encoder` | Eight of the probe's 1,760 exposures were wrong by exactly 16 frames, one row of its positions, presumably since a starved encoder's cubes exceed their spacing. The viewers' own ages for those frames were at most 355 ms |
| `check_rewind_recovery`: 4.9 s | A rehearsal began a new show, and the viewer was in `no_recording`, as documented |
| `check_cue_repetitions` | A cue of a live frame came 24 ms after a pause, with the new `seek_count`, and again from the recording |
| `check_tile_coverage`: a viewer with little detail | By the seed, its last head pose looked away from the stage, from 6 m. The record lacks the poses, so this is an inference. The other two viewers had 8 or 9 layers |

Not covered: a browser with any new feature, tiles with cues or rewinding, more than three tiles, and more than 22 viewers.

## Fifth and sixth passes

They followed the new color and geometry coding, the overlapped encoder, the spool's log, the outbound-only venue, certificate
renewal, and changes to the relay's send path, rate control and playout.

### What the check lacked

| Gap | Change |
|---|---|
| Only ten archived frames were compared with the source, all of them complete | Every one is exported, decoded and compared |
| The exact check skipped frames with several slices, without a color track, or partly upsampled | `decode_variants.cpp` decodes each stored geometry layer with each track or none, at each upsampling depth. Every column of base cells of a displayed frame must equal one of those. All three exclusions are gone |
| No run had an encoder that lacked CPU but still ran | `slow_encoder` and `slow_encoders` |
| No run had a closed venue or an enrolled relay | `venue` and `venue_backfill`, with certificates of 20 s. They block inbound TCP only; NAT and UDP are left to the system test |

**Review of the color rule for frames without a track** (D and E below). It was looser than the rule before it. A frame above 128 must now also equal an
encoder's output bit for bit. The 1% cap counted the wrong frames: five layers with their track, but not upsampled, have errors of 33 or 34,
which failed seeds 40002 and 40004. It now counts only frames that equal no reference. Missing voxels are allowed up to four layers instead of six.

### Findings

| | Observation | Cause and result |
|---|---|---|
| Leak | A revoked ticket displayed one frame, in both trials of `revocation` 40008 with etcd down | A relay with an old disk admitted first, and learned of the revocation from the answer to its seat report. Fixed: `RevocationCatchUp` asks peers before the relay admits. That seed and 50006 then had no leak. If no peer answers with the list in 0.8 s, or etcd has just been rolled back too, the seat report is still the only defense |
| Slow recovery | Archive nodes that need 3% of a core and get 5 to 7% report nothing after a 16 s storage fault, for as long as the limit lasts: 2 of 2 scripted runs. First seen for 2 minutes in `venue` 40020, at a load average of 53; that seed passes on 8 free cores | Each call that times out opens a new connection. libcrypto had 57% of the time, and the accept queues held 94 to 460 connections. With the CPU back, a backlog of 42 s was reported within 4 s, without loss. Skipping the handshakes of closed connections did not help, and was dropped. A limit on concurrent handshakes is untried |
| Slow recovery | With one storage machine partitioned, two listings and an export take 16 to 32 s instead of 1 s: 3 of 3 in seed 40001 | Presumably each command waits for that node's 10 s timeout |
| Slow recovery | 4.7 s without frames after a machine's loss (`machines` 50015), and 3.2 s with the only encoder on an eighth of a core (`slow_encoder` 50005): 2 of 7 full-size runs | Both ran on 8 cores of an overloaded host, where frame rates also fell under 15 without a fault. The cause was not isolated. Seed 50015 on 16 cores had 204 ms |
| Source check, full size | A slice without its track gives its frame a color error of 33 to 106, against 32. Two layers of a subsampled frame have 135 or 136, against 128. At low effort, 13 base layers of seed 50015 failed; those printed lack about 25% of the surface, against 15%, with errors of up to 170 | Coarse pictures, not broken references: none of those inspected has a wrong point, and each that the exact check covers passes it. The limits were not raised, so full-size runs still fail them |

Wrong guesses: 457 frames with slices on different rungs at first equaled no reference. The decoder upsamples a slice without a fine layer
separately, which the reference did not; with that variant all match. A 23 s outage in a local full-size run (seed 40010) coincided with another program's load test at
a higher priority, and was not traced further.

### Runs

Real processes, 25 or 30 s of faults, 8 cores each, with a browser except in 40001 and 40005. "Exact" frames equal an encoder's output; the others have no stored reference.
Apart from the draft check of seed 40001, no run had a frame that differed from its reference, a P2 violation, a missing or changed reported frame, an undecodable segment or off-air media.

Fifth pass, on 92b440e and aa904ab; the last two rows have the leak's fix:

| Profile, seed | Frames (exact) | Longest gap, ms | Slow seconds | Other violations |
|---|---|---|---|---|
| `slow_encoder` 40001, full size | 16,557 | 186 | 23 | Source check; 17 mismatches in a draft of the exact check that lacked the variants above, not checked again |
| `machines` 40002; `tickets` 40004 | 9,861; 10,857 | 84 | 0 | The 1% cap |
| `two_encoders` 40003 | 18,641 (11,766) | 129 | 0 | None |
| `slow_encoders` 40005, full size | 17,033 (15,960 or more) | 229 | 36 | Source check: 4 |
| `corruption` 40006 | 10,141 | 90 | 0 | None |
| `slow_encoder` 40007 | 12,455 (12,428) | 170 | 0 | None |
| `revocation` 40008 | 9,856 (9,856) | 90 | 0 | The leak |
| `relays` 40009, full size | 24,120 (24,109 or more) | 292 | 50 | Source check: 141 |
| `three_encoders` 40011 | 17,839 (17,593) | 130 | 0 | None |
| `off_air` 40012 | 4,993 (4,941) | 303 | 0 | None |
| `venue` 40020 | 8,937 (8,879) | 249 | 0 | None |
| `venue_backfill` 40021 | 10,456 (10,287) | | 0 | None |
| `stages` 40022 | 15,312 (15,153) | 410 | 0 | None |
| `overload` 40023 | 11,302 (11,127) | | 0 | None |
| `rollback` 40024 | 6,847 (6,777) | 262 | 0 | None |
| `revocation` 40008, 18% steal time | 10,870 (10,632) | 306 | 53 | None |
| `off_air` 40028, the same | 5,497 (5,491) | 904 | 0 | None |

Sixth pass, on cfd1fdf. Four runs at a time shared a 32-core VM with other load tests, at about 6% steal time, and took about twice as long as in the
fifth pass. The last three shared 8 cores at a load average of about 30. These runs therefore say little about smooth playback.

| Profile, seed | Frames (exact) | Longest gap, ms | Slow seconds | Other violations |
|---|---|---|---|---|
| `slow_encoders` 50001, full size, 16 cores | 15,713 (14,305) | 361 | 61 | Source check: 39. A first attempt ended with a race in the fault injection |
| `machines` 50002 | 10,221 (10,115) | | 59 | None |
| `outages` 50003 | 11,700 (10,285) | 953 | 61 | P5: 2 windows |
| `slow_encoder` 50005, full size | 16,714 (16,714) | 3,185 | 221 | P3; P5: 328 windows; source check: 1 |
| `revocation` 50006 | 7,277 (7,073) | 678 | 49 | P5: 2 windows |
| `replacement` 50008 | 10,785 (10,620) | 320 | 12 | None |
| `two_encoders` 50010 | 19,830 (17,944) | 458 | 33 | None |
| `tickets` 50011 | 8,792 (8,574) | 500 | 0 | 107 ms in a drain |
| `machines` 50015, full size | 4,013 (3,401) | 4,677 | 172 | P3; P5: 133 windows; source check: 7 |
| The same on 16 cores | 8,837 (6,457) | 204 | 85 | Source check: 35; 27% without a reference, against 25% |
| `venue_backfill` 50016 | 11,571 (11,201) | 999 | 50 | Just over 100 ms in a drain |
| `corruption` 50007 | 8,411 (8,279) | 233 | 66 | None |
| `venue` 50012 | 8,876 (8,842) | 3,001 | 8 | P3 in the browser: the profile gave only the failed relay a web listener. With one on each relay: 244 ms, and only 9 slow seconds |
| `off_air` 50014 | 6,490 (6,476) | 262 | 6 | None |

Not covered: shared and revoked tickets in the browser, its top layers (it was seen at five with a small viewport, which now alternates with a larger one),
the cause of the fourth pass's slow seconds, and the profiles without a run here.

### Compatibility of cfd1fdf with 6c8a6fd

| Input | Result |
|---|---|
| A `voxcast up` directory with its voxcast.toml, a show and a hold | Starts unedited and on hold. All 506 frames keep their hashes and verify. The migration tests pass |
| Its export, with the changelog's two options | Differs in one byte |
| That export, a PLY export, and a file from `encode` | Identical PLY files; the export also with four layers |
| `viewer.c` and `rig.c` compiled against the old header, `viewer.py`, an old ticket | Work with the new library, which lacks no symbol. The old library is denied, with the reason |
| 89 scenario files | All load; they were not run to their end |

A rebroadcast of that show, which an overloaded encoder had recorded mostly as base layers, played with only 300 to 400 points. It was not compared with the old release's.

## Fourth pass

New promises, and what checks them:

| Promise | Profiles | Check |
|---|---|---|
| P1 with several encoders | `two_encoders`, `three_encoders` | The archive is down, so each encoder spools all that it publishes. The checker removes the delta forms and decodes the key forms; a displayed frame must equal one encoder's, bit for bit |
| The spools fill an outage of the whole archive | The same | Every displayed frame is archived after the backfill |
| P3 and P4 when a machine with every server role fails | `machines` | The existing checks |
| Damaged state files need no operator, and do not spread | `corruption`, `machines` | The same, after bit flips, truncations and zeroed pages in the JSON files and in etcd's log and database |
| A default export has every reported on-air frame and no other | `machines`, `corruption` | Exports run back to back, so faults begin during them |
| A revoked ticket stops and admits no one; a shared one plays for the newest viewer | Those two, `tickets`, `revocation` | Denial within 1 s and 3 s, or 2 s and 10 s during faults. `revocation` asks a relay with an earlier disk, while etcd is down, empty or rolled back |

The archive cannot be the reference for two encoders, since it keeps one version of each frame. Frames that a viewer
upsampled only partly still get only the source check: 6% of those in seed 20011. A run fails if that exceeds 25%.

### Runs

Real processes, 26,000 points, 15 to 45 s of faults. Builds shared the 8 cores, at load averages of 14 to 62, and only
seed 20021 had priority over them. "Slow seconds" are viewer-seconds under 27 frames without a fault.

| Profile, seed | Browser | Frames (exact) | Longest gap | Slow seconds | Other violations |
|---|---|---|---|---|---|
| `two_encoders` 20001, before parity | Yes | 20,052 (6,415) | 308 ms | 61 | A and B below |
| `machines` 20002, before parity | Yes | 10,117 | 636 ms | 91 | B, C; 5 windows of 11 to 14 fps, with recorder stalls of 0.15 to 0.84 s |
| `corruption` 20004, before parity | No | 11,375 | 130 ms | 5 | None |
| `three_encoders` 20011 | Yes | 19,531 (9,054) | 180 ms | 20 | D |
| `revocation` 20013 | No | 9,167 | 114 ms | 0 | None |
| `switches` 20016 | Yes | 31,571 | 387 ms | 144 | 3 windows of 12 to 14 fps, at a load average of about 47 |
| `sold_out` 20017 | Yes | 26,009 | 170 ms | 154 | E |
| `machines` 20019 | Yes | 9,953 | 130 ms | 27 | None |
| `two_encoders` 20021 | Yes | 13,053 (4,953) | 173 ms | 4 | None |
| `machines` 20024 | Yes | 11,602 | 100 ms | 0 | None |
| `off_air` 20026 | Yes | 4,559 | 430 ms | 0 | None |
| `outages` 20027 | Yes | 9,784 | 872 ms | 0 | None |
| `relays` 20028 | Yes | 12,355 (11,780) | 372 ms | 0 | None |
| `rollback` 20030 | Yes | 5,714 | 241 ms | 0 | None |
| `three_encoders` 20032 | Yes | 15,992 (7,154) | 173 ms | 10 | E; one gap of 113 ms in an encoder's drain, against 100 |

The four slow seconds of seed 20021 are one second, of 23 to 25 frames, 3 s after the archive returned and began its
backfill. Whether the backfill or the host delayed those frames is not known.

| | Observation | Cause and result |
|---|---|---|
| A | Six displayed frames were never archived or reported | All archive nodes were down, the primary crashed 1 s later, and the starved standby had dropped them. Fixed by [a log](spool.md#when-it-writes), and no longer excluded |
| B | Color errors of 50 to 59 at three layers, against a limit of 32 | That track has a luma step of 40, so the base layer's limit applies to it |
| C | 1,306 reported frames were missing from an export | The checker was wrong: a rehearsal now starts a show, and it exported only the latest. It now exports each |
| D | One frame of five layers equaled no reference | It has the reference's point count, exact geometry and the color error of the base layer, as after a lost track. `voxcast decode` cannot produce that mix: omitting the track from the file selects a lower rung. Such frames get the source check |
| E | Two frames of 11 layers, with exact geometry, had color errors of 134 and 135, against 128 | Base colors after a lost track, as in D; see below |

### Review of those exclusions

- **A** hid a real loss. The check of archive gaps now has no exclusion for it, and the exact check omits only the 400 ms around a crash, whose frames may be in progress.
- **D and E** are not wrong results. Base layers and geometry have no delta form, so such a frame uses no reference, and the playout buffer already hides it where it can.
  Decoding the pattern offline without any track gives color errors of 76 to 117 at five layers, 84 to 125 at eight and 95 to 137 at eleven,
  but 27 to 46 over the base layer's cubes, where the base layer itself has 30 to 48. The limit of 128 was therefore wrong for single voxels. Above it, a frame must now
  meet 128 over base cubes, and single voxels may add at most 100.
- D's exclusion from the exact check selects frames by their color error, so it could have hidden any number of wrong ones. A run now fails if it applies to over 1% of the frames.

With these changes, `two_encoders` 20001 and `three_encoders` 30002 displayed 32,965 frames, of which 19,064 were compared exactly, with color errors of up to 137.
Their only violations were 12 slow seconds, 8 of them about 43.7 s into each run. The two ran together on 8 cores.

**Seconds below base quality** in the load test were traced in one run of `encoder_faults`, which had 13. All came from one frame with an
error of 36 mm. The harness had released four of its six images over 5 ms late, so the reference held two rigs. The frame had 617 base
cubes against about 637 in its neighbors, so the encoder had evidently fused the late images too, and their surface counted as error. That is
no wrong result, and the metric was left as it is. The two earlier runs, with 9 and 15 such seconds, kept no record.

### Compatibility with 6c8a6fd

| Input | Result |
|---|---|
| A `voxcast up` directory of 12 nodes, with a recorded show and a hold | Starts unedited, keeps the stage's state, and sets no file aside. All 708 frames keep their hashes and verify. A stage that is not in voxcast.toml is removed, as before |
| Its export, with the changelog's two options | Differs in one byte, the version. Without them, 131 off-air frames are omitted and the rest decodes |
| Its .vxc file | Decodes to identical PLY files, with all layers and with four |
| `viewer.c` and `rig.c` compiled against the old header, `viewer.py`, and an old ticket | Work with the new library. The old library is denied, with the reason |
| Options of 25 commands, and exported symbols | None was removed |
| 82 scenario files | All load. Seven need the changelog's step for `recovery_max_ms` |

### Changes to tests

| Change | Verdict |
|---|---|
| The relay's `SessionLimit` assertion was deleted | Restored, for the new limit of one seat and three surplus sessions |
| No test tied `voxcast_alarms` in the alert rules to an exported metric | Restored |
| The exact check skipped frames of 5, 8 and 11 layers, and the browser's frames lacked the `point_count` that it reads | Restored, except as in D |
| The promise check allows the base layer's color error at 2, 3, 5, 8 and 11 layers | Accepted, now that the exact check covers those frames |
| Two-voxel frames need 38 dB instead of 45 | Looser. Accepted: 38 dB is the documented floor, in both releases |
| `DeltaFormFollowsMotion` measures the top track instead of the frame; a layer's bytes are no longer bounded by 1.9 times those below | Looser. Accepted: geometry has no delta form now, and each rung must be more accurate instead |
| Seven scenarios lost `recovery_max_ms` | Accepted: the metric is now skipped without a fault, where it was always 0 |
| Media flows for 5 s without feedback in its test, instead of 25 s | A changed behavior, which the changelog lists |
| Tests of the delay estimator, in-flight limit, frame rate limiter and load announcer were deleted with their classes; three sender tests assert queue length or bytes instead of a rate | Accepted: tests of the byte budget, shared links and load ranking assert the outcomes |
| `rig_alignment_test.cpp` was deleted | Accepted: tests/calibration flags only the moved camera, and raises no alarm throughout the demo |
| The unit tests skip `scenarios/marginal` | Its five files are new; no existing file moved there |

Not covered: full-size frames and so several slices, shared and revoked tickets in the browser, and the
profiles without a run above, `tickets` among them.

## Third pass

The earlier passes had no address change, no change of membership, no loss of all of etcd, and no sound or stage list in
the browser. Their scenarios had faults of a few seconds. The third pass added those as profiles, `sweep_scenarios.py` with
faults of up to 33 s on regions and whole roles, 49 one-off scenarios at the edges of each field, and a scripted case
for each caveat in the docs that could hide a wrong result.

| Defect | Found by | Before | After the fix |
|---|---|---|---|
| Leak: after a loss or rollback of etcd, restarting the encoders and relays put a held stage on air | A script; `rollback`, seed 4108 | 58 frames in 2 s | None |
| Leak: `stage remove` succeeded while nodes that were cut off from etcd kept serving | A script | 57 frames in 2 s | None |
| A loss of etcd removed a live stage that `stage add` had added | A script | Viewers denied | They play on |
| A deleted show returned if one archive node missed the deletion and etcd was then lost | A script | Listed again | Stays deleted |
| P5: a sold-out show resold the capacity of headsets that slept over 15 s | A caveat in the README | 15 evictions without a node fault; 27 with one | None |
| P3: with a round trip of 120 to 160 ms, a viewer stayed on a relay whose frames came too late | Sweep, seeds 100 and 126 | 18 s and 6.8 s | Pass |
| P3: four viewers on one link that falls to 8 Mbit/s | Sweep, seed 380 | 5.3 s | Passes |
| With all archive disks full for 8 s, 2 s of the show were dropped before any report | An edge scenario | 93% archived | Passes 95% |
| P3, P5: with all 20 relays cut off from each other, only 8 found a source | An edge scenario, on its second seed; the first had passed by chance | 2.0 to 5.2 s on 5 of 6 seeds | 16 of 16 pass; 0.94 s on real processes |
| The halved base layer exceeded the color limit of 128 at full size | `links`, seed 5011 | 133, in 237 displayed frames | At most 98, with the next fix |
| A rig's subsample aliased with the image width | The same run, repeated after that fix | A base layer lacked 47% of the surface | None in one repeat; a unit test covers it |

The color limit was not raised. The 5,612 base layers compared in another such run equaled the archive's bit for bit,
which showed that the error was quantization and not a broken reference.

Still open, in simulation unless stated:

- **P3 and P5 fail** if 57 of 60 relays lose power at once: 12 s, on 3 of 4 seeds. A viewer knows at most 48 relays.
- **P5 fails** after 15 s without an uplink, when the relay ends the session.
- **P5 fails** for a viewer about 330 ms of round trip from every live relay: 1 fps (sweep, seed 5276). It displays only
  frames under about 200 ms old, which matches the gate's margin for the clock error.
- **`recovery_max_ms` fails** if an address changes just before all relays pause for 33 s: 116 ms before in seed 1066,
  and 254 ms before, on a long round trip, in seed 5480. The whole pause then counts.
- **P3 can fail** when a link with four viewers falls to 8 Mbit/s just as relays lose their source: 2,015 ms in seed 435.
  It had 2,716 ms before the third pass, and passed until a9cb027.
- At full size on real processes, ten decoding viewers share 8 cores with the cluster. Seed 5011 then has 14 viewer-seconds
  under 27 frames, and five gaps of 100 to 120 ms during drains. The slow seconds that were printed have recorder stalls
  of over 300 ms; three of the gaps have none. `stages`, seed 5003, had four such seconds when etcd resumed, and
  `relays`, seed 5009, one gap of 112 ms.

### Runs after the code freeze

Real processes, with 26,000 points unless stated. "Old library" means that every second viewer used the previous release's.

| Commit | Profiles and seeds | P1 to P5, and leaks |
|---|---|---|
| 5a6efcf | `overload` 5001, `relays` 5002, `stages` 5003, `outages` 5004, `replacement` 5005, `sold_out` 5006, `roaming` 5007, `rollback` 5008. Old library: `relays` 5009, `sold_out` 5010. Browser: `switches` 5021, `failover` 5022, `off_air` 5023 | No violation; longest gap 1,007 ms |
| 5a6efcf, 82c0ece, 2790330 | Full size: `links` 5011, `relays` 5012, `links` 5011 | The source check failed, as above |
| 2790330 | `overload` 6001, `sold_out` 6006. Browser: `roaming` 6021, `switches` 6022 | No violation; 710 ms |
| ffa0a0b | Browser: `roaming` 7021, `switches` 7022, `rollback` 7023 | No violation; 820 ms |
| 572b8f3 | Full size: `links` 5011. Browser: `failover` 8002, and `relays` 8001 with the old library | No violation; 395 ms |
| a9cb027, the last | `overload` 9003. Browser: `links` 9002, and `relays` 9001 with the old library | No violation; 368 ms |

The sweep failed 26 of about 490 seeds before the third pass, and 3 of 500 new ones on 5a6efcf: 5276, 5480, and 5389, which
passes since. The 13 older files here that need no trace passed on ffa0a0b. On a9cb027, 40 new seeds pass, as do 47 of the
49 edge scenarios and 29 of the 33 seeds that had ever failed; the others are listed above.

The previous release's example viewer, camera driver and commands work with a cluster of a9cb027. Its archive opens
and exports the same bytes, and its .vxc files decode to the same points.

### Reviews of changes to tests

| Change | Verdict |
|---|---|
| `venue.toml` crashes the busiest relay again, and a root at the same instant | Accepted: no criterion or window changes |
| Geometry error ignores a point near an outlier only within 61 mm | Accepted: it only adds pairs that are far beyond base quality |
| The simulated handshake takes one round trip | Accepted: the flights and the budget are the real ones. The simulator let a handshake survive an address change and the real acceptor did not; the acceptor was fixed |
| `loadtest` bounds the phase of drifting cameras | The old test was wrong: it counted order violations for stamps that rose by 28.5 ms. The bound alone was rejected, since nothing else tested cameras without genlock. Accepted with `frame_matcher_drift_test.cpp`. `soak.toml` is milder on real processes after 125 s |
| A simulated encoder pays only for the samples that it requests | Reviewed after it landed. It is milder, and calibrated on the case that it makes pass, so that pass is no evidence. Accepted because real processes pass `starved_standby.toml` on three new seeds: 675 to 811 ms, 27 to 29 fps |
| The browser recorder ignores sound below every stage's tone | It took the end of a concealment for stage -1. Accepted by a second reader |
| `replacement` waits for suspended viewers before the old relays fail | Its first run failed a viewer that slept while every address that it knew was retired, which no client can survive |

A wrong guess: seed 196 of the sweep looked like a slow recovery, but its viewer wakes 75 ms before all encoders crash.

Not covered: loss of unsynced writes (only the scenarios have it), fusion of several cameras against a known source,
a suspended browser, the content of a rebroadcast after faults, and more than 22 recorded viewers.

## Second pass

| Defect | Found by | Before | After the fix |
|---|---|---|---|
| P3: after a stage switch or `stage live`, a viewer stayed on a relay with a one-way cut | `stages`, seed 1301 | 3.79 s | 0.97 s |
| P3: a switch to a forbidden stage blocked a failover | `stages`, seed 2101 | 3.02 s, until the relay returned | 0.41 s |
| P3, P5: a one-way cut let a sold-out show sell its failover reserve | `resold_reserve.toml` | 72 viewers on 48 slots; 5.5 s | Passes |
| P3, P5: so did a restart of all relays | `sold_out_restart.toml` | 69 viewers; 7.3 s, one eviction | Passes |
| P5: relays 120 ms from the stage never obtained the timebase | `distant_region.toml` | 0 fps | Passes |
| P3: with 12 of 16 encoders cut off from the rigs, a stage found no other | A simulated variant | 5.2 s | Passes on another seed |
| No sound after a long outage of the whole cluster, when the timebase restarted behind the viewer's estimate | `outages`, seed 2102 | 5.3 s of silence | Under 2 s |
| After etcd lost every disk, `status` said "rehearsal" while the audience watched | A script | | Changed; not checked again |
| A 16-bit PLY sequence that fades out flashed white | A caveat in the docs | 400 of 65,535 became 255 | Changed; not checked again |
| `replay follow` exited after 5 s without the archive | `outages`, seed 1302 | | It continues |
| The capture API logged to the application's standard output | The camera probe | | Changed; not checked again |

Open at the end of the second pass:

- **P3 and P5 fail** in a sold-out show if all relays fall to 0.4 of their egress and one of four then crashes:
  2.8 to 4.8 s and 0 to 1 fps in simulation, before the last changes to the sender, which did not make it pass.
  They also fail if a sold-out show loses more relays than `failover_reserve_fraction` covers.
- With 300,000 points and ten decoding viewers on the cluster's 8 cores, a few seconds have 24 to 26 frames, and one
  gap after a drain was 110 ms. The slow seconds came at the end, when `replay verify` decodes the show, and most have
  recorder stalls of 56 to 444 ms. Two have none, and real-time priority did not remove them, so CPU saturation is
  likely but not shown. Three stages on 4 cores had such seconds too, and one without a stall at real-time priority.
- If every archive node is killed just after a commit, `replay follow` never prints that second. It is archived.
- An encoder and a relay that are cut off together keep serving after `stage hold`; the command fails and names them.
  Preventing that needs a lease from etcd, and the show must go on without etcd.
- With `mtu_bytes = 1200`, simulated viewers are admitted and get no frame: a full datagram needs 1,228 bytes.

### Runs on its final code

Real processes and 26,000 points, unless stated. Runs with a browser shared a busy 8-core machine, at real-time
priority; the others had 4 cores of their own, or 8 at full size. No run violated P1 to P5 or leaked media.

| Profile, seed | Faults | Frames displayed | Compared exactly | Oldest, ms | Longest gap, ms | Other violations |
|---|---|---|---|---|---|---|
| `failover`, 3108, browser | 32 | 17,386 | | 234 | 100 | |
| `off_air`, 3107, browser | 14 | 6,199 | | 203 | 205 | |
| `outages`, 3106, browser | 14 | 14,789 | | 310 | 1,153 | |
| `overload`, 3103 | 42 | 27,563 | 27,256 | 229 | 90 | |
| `relays`, 3104 | 54 | 30,096 | 29,834 | 244 | 490 | |
| `switches`, 3105 | 29 | 50,902 | | 350 | 443 | |
| `stages`, 3102 | 27 | 39,711 | | 360 | 484 | 9 viewer-seconds under 27 frames |
| The same at real-time priority | 26 | 38,123 | | 363 | 417 | 1 such second |
| `links`, 3101, full size | 53 | 31,298 | | 333 | 809 | 5 viewer-seconds under 27 frames |
| The same at real-time priority | 47 | 60,667 | | 347 | 762 | 6 such seconds; 110 ms after a drain |

### Scenarios

All 14 files pass their required criteria in `simulate` on the final code (seed 3201). Each also passed a valid
`loadtest` on 8 cores: five on the final code (seed 3301), and the others shortly before the last fixes (seed 2301).
The two engines' good-second fractions are within 0.11 of each other, on different seeds, except for `hard_content`.

| Missed target | Measured |
|---|---|
| `hard_content`: 0.9 good seconds, 12 quality switches a minute | 0.755 and 108 on real processes; 0.99 good seconds in simulation |
| `cellular_handover`: a freeze of 300 ms, with falls to 8 and 5 Mbit/s | 600 to 767 ms; it was 433 to 489 ms before the speed work, on other seeds |
| `thermal_throttling`: an age drift of 34 ms | 60 to 71 ms; it was 37 to 43 ms, on another seed |
| `distant_region`: 0.95 good seconds | 0.78 to 0.87 |
| `sold_out`: an answer within 2 s | Up to 2.8 s while half the relays are silent |

Several other files miss their good-second target because their own outages or refusals count as bad seconds. Of 32
small files at the edges of the format, one was refused: `first_timestamp_us` of 2^62.

### Changes to tests, and wrong guesses

- `sold_out.toml` first required the 2 s answer throughout. No promise covers it, and a new viewer may know only silent
  relays. It is now required until 38 s and a target overall. Giving viewers more addresses was rejected, since that
  only eases the workload.
- `split_timebase.toml` first required P3 while all rigs were paused, and while disks were erased with etcd down.
- The wall clock does not measure age: the timebase jumps seconds ahead when a whole cluster restarts. That gave 18,631
  false violations and false leaks, and led to the camera probe.
- The first color limit, 64 for every layer, failed on correct base layers made from 12,000 samples.
- Counting zero crossings took one audio block, right after a recorder stall, for another stage's tone.
- The inserted color error was at first within the base layer's limit, so one run reported it as undetected.

## First pass

It ran one stage on loopback, with one fault of each kind of machine at a time.

| | Defect | Evidence | Change |
|---|---|---|---|
| 1 | `replay` failed with one machine silent: that node's 10 s timeout outlasted the 5 s allowed for retries | Exit after 14.7 s | A minimum number of attempts |
| 2 | An etcd member that restarted during an election resumed from its own, possibly old, disk | 2 of 7 immediate restarts | It waits for the election: 0 of 21 |
| 3 | `stage hold` succeeded while an encoder and a relay were partitioned off together | An audience ticket then got 58 frames in 2 s | The command fails and names them |
| 4 | After a loss of etcd, nodes stayed on hold, etcd said live, and `stage live` wrote nothing | The command timed out | It also writes when a node disagrees |
| 5 | A PLY export mixed with an earlier one | "Wrote 3 frames", 30 files | Refused |
| 6 | After the documented restore to one node, two empty nodes could declare the manifest complete | `replay list` omitted the show | The guide restores to two nodes |
| 7 | A full etcd quota would block `stage hold` and `replay delete` | Not reproduced | No quota |
| 8 | A commit during the listing split a running show in two | `replay frames` returned 30 frames, omitted 275 reported ones, and printed no error | The listing joins them; a unit test fails without that |
| 9 | With a machine silent, `stage live` chose a change time in the future | The audience waited 1.05 s after the command returned | The wait is no longer added to the nodes' time |
