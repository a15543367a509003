# Viewer failover

## Problem

A relay's crash, pause or cut may freeze a broadband viewer for 250 ms at most. A congested or jittery access link also
stops frames for that long, and a change of relay then only adds traffic to the same queue. The client has to tell the two
apart within about 130 ms.

## Options

| Option | Result |
|---|---|
| Switch after a fixed silence | Not built. At a 35 ms round trip the timeout must be under 170 ms; `busy_wifi` jitter alone reaches 140 ms plus a 33 ms frame interval |
| Receive the base layer from two relays at all times | Not built. It takes 20% of a 5 Mbit/s link and doubles the capacity that relays reserve |
| Heartbeats from the relay | Not built. They miss a relay that answers but is cut off from its parents, or falls behind |
| Ping the standbys when a frame is overdue, then run a trial beside the primary | Chosen |

All relays share the access link's FIFO. When a pong arrives for a ping sent after a frame was due, that frame would have
arrived before it. This holds at any queue depth, so it needs no threshold for the link. The primary keeps sending during a
trial, so a wrong guess costs four duplicate frames and no freeze. The same overlap handles drains, the return to the home
region and the return from WebSocket to UDP.

`tests/client/session/failover_policy_test.cpp` runs each case at seven phases in virtual time. Link stalls of 150 to
1,500 ms start no trial. Outages of 100 ms to 4 s, and 20 s of 5% loss with 140 ms of jitter, cause no failover.

## What failed

- **A limit of 8 connections.** With one of seven relays left, in the far region, recovery took 2.9 to 3.9 s in four of seven
  phases. Three dead sessions left five slots, and each 180 ms step opened a UDP and a WebSocket handshake, so a handshake was
  evicted just before its 372 ms were over. The limit is now 28.
- **One shared rotation for both transports** let WebSocket attempts take relays out of the UDP rotation. Each has its own now.
- **One new relay per step.** `scenarios/overload.toml` froze viewers who lost the primary and both standbys for 1.0 to 1.1 s,
  and every further dead guess cost 200 ms. With half of 200 relays lost, some of 20,000 viewers would pass 2 s. Once every
  session is silent, the client tries four relays a step. A joining viewer still tries one, so that a crowd does not multiply
  its own load.
- **Reverting a refused stage switch only on the primary's answer.** In 32 of 400 random fault sequences the viewer never
  played again: it asked for an unknown stage while its primary was dead. Any relay's refusal now counts once the primary is
  unresponsive, and all 400 recover within 2 s.
- **Comparing capture times across streams as exact.** A load test with 5,000 viewers and overloaded encoders counted 18 order
  violations. One of 5,000 random simulations showed the cause: two encoders that fuse different subsets of rig images stamp one capture
  microseconds apart, and a failover shows it twice. After a change of stream, the gate now requires 25 ms of progress.
- **A 10 ms display margin.** On 14 saturated machines, rigs stamped one capture up to 16 ms apart, and 163 frames were shown at
  400 to 409 ms. The margin is 30 ms.
- **Searching at a constant rate.** In the same run, the probes and handshakes of stalled viewers kept the cluster saturated.
  A long search now slows down fivefold and keeps at most four idle sessions.
- **Slow returns after every relay restarted.** Four of 5,000 random simulations recovered in 2.1 to 2.7 s. Traces showed three
  delays: a starting relay's refusal cost a new handshake, a viewer that woke from sleep probed dead sessions for 500 ms, and a
  relay that died while its source was idle was given the wait for a first frame. The session is now kept, waking starts new
  handshakes at once, and an idle relay is pinged every 100 ms.

## The second design

Each fix above had added a special case to `RelaySelector`, and six of 5,000 generated scenarios still failed P3
([random-scenarios.md](random-scenarios.md)). The selector was rewritten around three rules:

- Any number of sessions may be on trial. A candidate that does not answer stops blocking the next one, but is not withdrawn.
- A pong names the relay's newest frame. No trial starts on a standby that has nothing newer, so an encoder's failure causes pings only.
- A standby is dead only if the primary has answered later pings, so it can be replaced during a stall.

The rewrite was measured as a whole: `overload.toml` with 200 relays and 2,000 viewers went from a recovery of 2.2 s to 1.37 s.
The later changes were measured one by one, in simulation:

| Problem | Change | Effect |
|---|---|---|
| With 20 of 200 relays crashed, viewers that lost the nearby standby too waited 175 ms before searching | The margin follows the link's jitter, from 55 down to 25 ms | Longest broadband freeze from 277 to 233 ms, for viewers with 7 s of history. It stayed 277 ms for those with 2 s |
| A candidate won with one stale frame, which ended a better trial | It must be two frames ahead | One viewer's 433 ms fell to under 266 |
| A primary and both standbys cut off from the servers looked like an encoder outage | Relays report `is_isolated` | From 1,789 to 533 ms. The relay needs about 420 ms to know it |
| Activating the only standby with frames made an idle source look announced, which withdrew the request | Candidates count as having media | A stage switch on cut relays: from 1,407 to 833 ms |
| All relays at 20% of their CPU: pings and handshakes kept the far ones saturated | Equally overloaded standbys are not probed or replaced | Recovery from 2.4-3.9 s to 1.1-2.3 s |
| The same viewers then stayed on the relay that drained last | That hold ends after 0.9 s | 1.1-1.5 s on eight seeds |
| 20,000 viewers, every relay at 10% of its egress: handovers congested the next relay, 1.9 s after the fault | Such a handover keeps both relays for 0.8 s | Recovery from 2,104 ms to no freeze over 183 ms |

### Wrong turns

- **Backing off retries.** The scenario format's loss bursts are counted in packets. With growing
  intervals a burst of 15 lasted seconds. Active requests and a join's handshakes now repeat steadily at first.
- **Repeating every handshake steadily.** A search during a link stall then queued up to 1.3 s of datagrams in a 0.8 Mbit/s uplink,
  ahead of the request that would end the freeze. More than three pending handshakes now back off.
- **One margin for all false alarms.** Doubling the overdue margin after each needless trial kept viewers on a relay that fell
  behind gradually, with freezes of 580 ms. Only the search is delayed now.
- **Following redirects only in attempts 1, 2, 4, 8, 16 and so on,** to save a refused crowd's handshakes. In a real cluster that was
  92% full, 0.3% of 20,000 viewers stayed refused for 30 s. Each retry follows one redirect.
- **Blaming loss bursts for the 4 s join answers on real processes.** Those were a defect of the load generator, whose DTLS timers ran on
  the wrong clock.

Not built: a third standby (the longest freeze belongs to the few viewers that lose every standby, however many there are), and
activating the far standby without a probe (it adds media to a link that has only stalled).

## The tail of a relay's crash

`relay_faults.toml` at full scale crashes the 20 busiest of a region's 100 relays. The figures are for its first 6 s and 14,000
broadband viewers, simulated. Every slow viewer that we traced had lost its nearby standby too.

| Change | Seeds | Freezes over 200 ms, per run | Longest, ms |
|---|---|---|---|
| Before | 1 | 619 | 289 |
| A session in two round trips ([handshake-round-trips.md](handshake-round-trips.md)) | 4 | 36-38 | 256-278 |
| A trial in another region no longer suspends the search, and the jitter margin starts at 32 ms instead of 55 | 4 | 0-1 | 233 at most |
| The first of those, and six handshakes every 250 ms instead of four every 200 | 6 | 1-5 | 211-233; 267 for one viewer of one seed |

Six of eight traced viewers had waited two round trips of 120 ms for their remote standby, when a new nearby session took 70 ms.
The other two had drawn four relays that did not answer. The lower initial margin was withdrawn: a link that turned jittery
in its first seconds then started a search, which `JitterAndLossCauseNoFailover` forbids.

The 267 ms were one lost Finished: that candidate blocked three answering standbys for 90 ms. A standby that has answered a later
request now gets a trial too.

## A relay that is starting

The client repeats a request until it is answered, and a relay decides each copy again. A starting relay thus refused the first copy
and admitted the second, but the client had already dropped the request, and sent a new one 100 ms later. An admitted viewer now
keeps repeating it. Together with five timebase samples 10 ms apart, this cut seed 16480 from 1,815 to 1,636 ms: the first frame
comes 390 ms after the restart. The floor for this design is 357 ms: three backbone round trips of 92 ms (handshake, timebase,
subscription) and 81 ms to the viewer.

## Three regions

The independent check found viewers frozen for a whole fault, up to 18 s. With three regions, the remote standby was in either other
one. At an access round trip of 140 ms, frames from the farther one arrived steadily, but too late for the display gate. The client
counted them as fresh. A new viewer that first reached such a relay might never find its own region either.

| Option | Result |
|---|---|
| A standby in every region | Not built: sessions and pings grow with the region count |
| Measure every region once | Not built: a third more handshakes in a join storm with three regions |
| Measure further regions only while the remote standby is over 150 ms away, and count a frame that cannot be displayed as missing | Chosen. Of 25 failing scenarios, 4 still failed with 35 ms allowed for display, and none with 60 ms |

With 35 ms, about half of a marginal viewer's frames were displayed, and each one ended the stall. Other fixes to rate control landed
between those runs, and one of the four was a shared link, not a distant relay.

The scenarios that then failed now and again showed three more causes. A new primary had 400 ms for its first frame even if its frames
were arriving too old. Such a primary started only the slow search. And a handover moved a viewer home while its region's frames came by
a detour. Each was fixed with its scenario as the only measurement.

## A saturated primary and a dead standby

Standbys are replaced only while the primary answers pings, which shows that the link works. A relay at 23% of its CPU sent some frames and no
pongs for 1.6 s, so the viewer neither replaced its standby, which had restarted, nor counted the primary as lost. A stall with only dead
standbys now starts the urgent search. On ten seeds of `saturated_and_starting_relays.toml`, the five recoveries over a second went from
1,508-2,297 ms to 959-1,524 ms.

## Trials on a shared link that has just slowed

In `redundant_trials_fill_link.toml` a region loses its encoders 0.1 s before a link of four viewers drops to 8 Mbit/s. Each viewer
started one or two trials just before its primary resumed. The trial timeout is measured in answered pings, which the queue delayed, so the
duplicates ran for over a second.

| Change | Seeds over 2 s | Longest recovery, ms |
|---|---|---|
| Before | 10 of 40 | 2,293 |
| A queued candidate without newer frames loses at once | 1 of 40 | 2,149 |
| With a change to the sender too ([rate-control.md](rate-control.md)) | 1 of 100 | 2,149 |

Withdrawing a candidate before its admission, from an extrapolation of its last pong, gained 1, 3 and 91 ms on three seeds and broke a failover
during a hold. It was dropped. The remaining seed, 1192, has no lasting trial: the four new primaries alone keep the link full.

## Structure

`FailoverPolicy` had grown to detect stalls, pace the search, weigh load and decide handovers, and `RelaySelector` also handled join
responses. Each is now a class, and `RelaySelector` runs them in order. Three scenarios gave identical results before and after.
