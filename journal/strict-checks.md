# Checks that could not fail

An outside audit of release `6c8a6fd` listed where the harness was more lenient than the scenario format.

| Leniency | Now | Test |
|---|---|---|
| A displayed frame that the tap missed was scored as an ideal encoder's, and its checksum passed | It earns only the quality of the recorded layers; without a base layer or with an unverifiable checksum, none. Over 5% make the run invalid | `UnrecordedLayersEarnNoQuality` |
| Only a poor sample was measured again, and the sample was the frame with the most layers | Every displayed frame is screened. Frames share a measurement only with equal layer counts and similar screening errors and point counts | `OneCorrectFrameDoesNotStandForItsNeighbors` |
| `loadtest` passed `encoder_request_ratio` without counting | It reads the encoders' counter; without an answer the criterion is skipped | `UnmeasuredKeyframeRequestsAreSkipped` |
| A viewer's `clock_step` did nothing, and excused 2 s | It moves the clock of the certificate check, and excuses nothing | `ClockStepsExcuseNothing`, `test_clock_step_reaches_the_certificate_check_of_a_viewer` |
| A node could exit by itself in a passing run | The run fails | `test_node_that_exits_by_itself_fails_the_run` |
| Any relay or encoder fault excused every viewer | Only one on the viewer's path in the tree | `BaseRateOmitsARelayFaultOnlyOnTheViewersPath` |
| A clock step, a link outage or any backbone loss ended a recovery; no fault gave 0 | A freeze after an outage counts from its revert, the others change nothing; no fault is skipped | `RecoveryContinuesAtTheRevertOfALinkOutage`, `PartialBackboneLossDoesNotEndARecovery` |
| Evictions were the client's own count | The harness also watches refusals and closes | `EvictionDetector` |
| A trace's fair share looked 500 ms ahead | It ends with the window | `FairShareOfATraceDoesNotAnticipateAFade` |
| The audio offset of most viewers was the client's own position | Only viewers with a real player contribute, at least one in each cohort | |
| Archive checks trusted the archive's hashes and layer counts | Replays must match the reported layer counts and the live payloads | `DetectsReplayThatDiffersFromTheLiveStream`, `DetectsReportThatOverstatesTheLayerCount` |
| Viewers without a decoder got the mean decode time | They draw from the measured deviations | `DecodeTimesVaryAsTheMeasuredOnesDo` |
| The tap subscribed to unwatched stages | It starts with a stage's first viewer | |

## Recording every stream

Counting unrecorded frames against the product is fair only if the tap misses almost none. One subscriber for each region
merged its two roots into one stream, so it missed whatever the other root forwarded. There is now one for each root, and a
base-only one for each assigned encoder, which costs a standby nothing. In three runs of arena.toml, no displayed frame was missed.

## Screening

A full measurement of each frame would render 600,000 samples 1,800 times. Screening renders 12,000 and decodes only the base
layer. Its error includes the sparse reference's spacing, so it only groups frames. Scoring arena.toml takes 15 s on 8 cores.

The first run on a busy machine looked like a bug in the new code: a two-rig scenario fell from 1.0 good seconds to 0, with about
one frame in six below base quality. On an idle machine it scored 1.0 again. Rig output was 18 ms late at p99 in the busy run, so the
likely cause is frames fused from one rig, which the old sampling did not see; we did not confirm that.

## Left as they are

- **Camera phase.** Rig clocks drift without bound, but the shutter's phase turns back at 3/8 of a frame, because images are
  rendered in advance for the nominal instant. The format defines only the clock's drift.
- **Memory in `simulate`.** The simulation is one process, and that process's heap is what it reports. `loadtest` reports the worst node.
- **Rendering takes no time.** The format defines none.

Seven scenario files required `recovery_max_ms` without having a fault that it measures. That criterion is removed from them.
