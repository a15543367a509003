# One address for a show

A ticket's link named one relay. The options were a directory service, which is one more thing to keep alive, and letting any relay
stand for the show. Every relay already stores the membership, so the second won.

- UDP already sent its first flight to every address of a name. TCP tried them in order, so a silent first address blocked WebSocket.
  The native viewer now treats each address as a relay, and its ordinary search races them.
- A page cannot see DNS answers. It reads `/relays.json`, which a CDN may cache, and shuffles it.
- Brotli takes the assets from 1,438 to 551 KB.

## Joining during an outage

In `benchmarks/cluster/join_during_outage.toml`, the busiest 5 of 20 relays lose power while 400 viewers join. With three addresses drawn by
popularity, 55 viewers waited for the whole outage, 8.4 s (real processes; 7.8 s simulated). No client can answer that: all three were dead.

| Option | Verdict |
|---|---|
| Health checks in DNS | Answers are cached for longer than the 2 s allowed |
| A relay list kept between runs | Of no use to a first visit. Built for the page, which can come from the browser's cache while its relay is down |
| 8 addresses | The 7 after a dead first contact are all dead for up to 1 viewer in 16,000, which is one in most full shows. Not built |
| 16 addresses, or every relay | Chosen. The same bound is 1 in 10^9 |

The client's search was already right for such an answer, so the change is to the documented deployment, and to the harness, which must give
viewers the same. Its first three addresses are drawn as before, and the other 13 uniformly. The slowest answer is then 484 to 628 ms on 40
simulated seeds; [real runs](earlier-figures.md#joining-during-an-outage) agree.

The load test's browsers still load the page from their first contact, and try the next after 8 s. They do not model a CDN.

## When 95% of the relays are gone

The unit test for this never searched: its mock listed the relays in order, and the seventh survived. With random survivors, on 100 seeds
of that mock at a round trip of 34 ms:

| Handshake | Pending at most | Median freeze | 90th percentile | Longest |
|---|---|---|---|---|
| DTLS | 32 | 0.5 s | 1.0 s | 1.7 s |
| WebRTC, five round trips | 8 | 1.9 s | 8.9 s | over 12 s |
| WebRTC | 32 (chosen) | 0.9 s | 2.8 s | 6.9 s |

The limit of 8 exists for Chromium's WebSocket throttle. A WebRTC attempt at a dead relay is only a request for `/webrtc`.

## A side effect: the path probe

More addresses changed which seeds of `viewers_far_from_relays` fail, and showed that 8 of 72 had failed before. The probe's round trips were
flat for five windows, and then rose by 10 to 30 ms: the sender's first rate increase filled the link. A viewer whose frames arrive
too late now limits its detail during a probe.

| Limit | Failed runs | Bad seconds |
|---|---|---|
| None | 9 of 55 | 10% |
| The base layer | 2 of 73 | 22% |
| 5 Mbit/s (chosen) | 1 of 48 | 10% |

In the remaining failure, too little padding has arrived by the end of the first loaded window.
