# A review of the first changes after 0.2.0

By a model that wrote none of them. It read the changes up to 79c17a7b, and ran only what could confirm a suspicion.

## Confirmed, each with a failing test first

| Trigger and effect | Result | Test |
|---|---|---|
| No relay has a viewer yet, and the preferred encoder, its rig or its link is 325 ms late. Every new viewer was `too_far`, though an admitted one played 30 fps from the other encoder. A relay changes its path only with frames, and gets frames only with a viewer | Fixed | `IdleRelaysAdmitANearViewerByTheOtherEncoder` |
| A relay's clock is slewed at chrony's default limit of 83,333 ppm, while the delay to a viewer grows. Frames were displayed 589 ms old | [Fixed later](bugs/slewed-clock.md): SLEW-1 | `ClockSlewTest` |
| An audience joins during a rehearsal or hold. `CpuCapacity` measures its streams as nearly free, so only the egress limits it, as in 0.2.0. Shown on that class alone, with an assumed cost | Open: CPU-1 | `AnAudienceThatJoinsOffAirFitsOnceTheStageIsLive` |
| Command log: a ticket is revoked for good, and again with an expiry time. The second command superseded the first, and a checkpoint then dropped it | Fixed: revocations have no effective parents | `ARevocationThatExpiresEarlierSupersedesNoOther` |
| Command log: a command names a parent of another key. Replicas that got the child first lost the parent, even a hold | Fixed: a missing parent has a key | `AParentOfAnotherKeyIsNotSupersededInAnyOrderOfArrival` |
| Command log: a stalled `live` reaches one control node after a hold through another. It loses, but its author then repeats it over the hold, with one store and right clocks | The store must refuse it. `validate_stage_command` does, and has no caller yet | `AStoreRefusesAStalledLiveCommandThatItWouldRepeatOverAHold` |

**Idle relays.** The lowest age of all links would be wrong: a standby encoder skips fusion, so its age is up to 100 ms too low. Another link therefore counts with that
much more, which is also the lag at which the relay leaves an encoder. The older tests of a slow encoder missed this, since their viewer now starts with a resume token.

**Slewing** changes the rate of `CLOCK_BOOTTIME` too, and every bound assumes 500 ppm. The result is the same without a time service, so the assumption is older. But the
docs now recommend chrony, and say that one wrong clock cannot break P2. The table has the oldest frame at its selection, in ms, of one virtual run each; the limit is 386.

| Slewed node | -83,333 ppm | -10,000 | 400 | 10,000 | 83,333 |
|---|---|---|---|---|---|
| Rig | 371 | 380 | 379 | 377 | **388** |
| Encoder | **388** | 375 | 380 | 379 | 378 |
| Relay | **389** | 379 | 381 | 384 | **589** |

The deployment page now limits the rate. A fix needs a clock that is not slewed, such as `CLOCK_MONOTONIC_RAW`, which neither counts a suspension nor drives timers.

## Suspected, and not found

- Two nodes share a wrong clock, and their machine reboots with a new `boot_id`. The old claim does not confirm the new one, since the jump of the monotonic
  clock drops all claims (`AWrongClockDoesNotConfirmItsClaimFromBeforeAReboot`).
- `StageHistory`, in 20,000 random sequences of six exact or estimated commands, without a restore: no live time was off air, and every exact off-air time was off air
  or in an open period. This temporary test did not include the reader that closes such a period.
- Real processes, one run: 0.2.0 recorded a show and held it, and this version continued it and exported both parts. Viewers of either version, and this version's
  `stage hold`, were refused by the other with an error that names the protocol. `status` worked in both directions.

## From reading only

- A refused handshake turns the state `too_far` into `full`. Its author has fixed that.
- A viewer that is newer than its relay is told to update the application.
- A proof serves only the first client that presents it to a relay. A copy is good at another relay for 10 s if the viewer knew only an address, and gains only priority.
- An urgent viewer ignores every backoff, and a node's DTLS handshake is never refused. An operator's TLS handshake shares its queue with anonymous clients, so on a
  thread without idle time each of its steps waits 4 ms for each other source.
- An admitted viewer is exempt from `too_far` as long as a relay accepts its resume token.
- Supplements add frames only before a frame that decodes alone, and replace no reported frame.
- The capture API's checks accept the calibration in the example of 0.2.0.

## Tests that lost lines

None was restored. The deleted ones covered only peers of 0.1.0, a downgrade to 6c8a6fd, or the deleted socket filter. Two prove less than they seem to:

- `viewers_far_from_relays` was an expected failure, and now passes even if all eight far viewers are refused. It does not show that a viewer at 160 ms can play.
  The two added near viewers were therefore removed again. The original file passes on its own seed, with three of eight viewers admitted, and its known seed stays an expected failure.
- `JoinStormBehindOneNatIsPacedAndDoesNotDelayAnotherSource` now compares the rate of handshakes with its fixture's 250 us for each step, which doubles the limit.
  The old 500 us was the fixed pacing, which the redesign deleted. With that value as the cost of a step, only 281 of the 300 handshakes complete in time, so it was not restored.

## Not reached

Browsers, a real time service, handshakes or CPU admission under real load, exports after partitions on real processes, and any run of the
new undistortion or calibration verdict.
