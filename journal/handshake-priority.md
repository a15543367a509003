# Handshakes in a join storm

## Problem

Two relays with one core each, 700 playing viewers, 2,800 arrivals in 1 s, and one relay stopped at the peak. Over 100 admitted viewers froze for more than
2 s, and some until the run ended 8.3 s later. They had no standby yet, so they needed a handshake. A relay over 90% load dropped all viewers' handshakes in a socket
filter, and a resume token came only after the handshake, so each failover competed with 2,500 refused viewers who repeated their hellos every 50 ms.
The survivor dropped 111,000 datagrams. Each time that it reopened, the crowd's handshakes saturated it again.

## The proof

| Option | Assessment |
|---|---|
| The resume token in the hello | An observer would get the token itself |
| Single-use tokens, as in QUIC's `NEW_TOKEN` | No cryptography in the client. But a copy is good on every other relay, and each relay must remember it for the token's lifetime |
| An HMAC over the DTLS cookie | No replay at all, but a round trip more, and no equivalent in a browser |
| An HMAC over the ClientHello | Does not stop a replay: in DTLS 1.2, the key share follows the hello. A page cannot read the hello |
| An HMAC over the relay's name and the cluster time, accepted once | Chosen. One format for all transports; the relay remembers 20 s |

The client core is also WebAssembly without OpenSSL, so it hands the text and the key to the transport, which has OpenSSL or WebCrypto.

The proof says whether the viewer lacks frames. Without that flag, the standby handshakes of every new viewer would take a third of the thread, and so would
the searches of viewers whose relays are all merely slow. Such searches caused the collapse in [cpu-starvation](cpu-starvation.md).

## The CPU

A fixed rate of steps, 2,000 a second before, is too low for an idle relay and too high for a busy one. A share computed from utilization would still
stretch each frame's pass. A low-priority thread would need a second path for urgent handshakes, and the simulator could not run it. Steps now run in place
of the event loop's sleep, and count as idle time, so the CPU governor does not shed detail for them. One step delays media by at most its own duration.

Idle time is not free under a CPU quota, so the saturation rule stays. It now refuses, and spares urgent handshakes. The socket filter is gone: it could not tell a proof.

## What is not refused

- **A viewer at a full relay that has idle time.** A reloaded page has a resume token and no pass, and must reach the reserve. A new viewer needs the
  redirect, which an unauthenticated datagram should not carry.
- **A browser's TLS handshake.** It cannot carry a proof, and a page load is not retried. These steps share one queue with all other anonymous TCP work: a lower
  priority for new connections would let one source's requests exclude them.
- **A browser's DTLS hello,** by an alert. The page could not tell it from a wrong certificate, and Chromium limits a page to 500 connections.

## Wrong guesses

- A backoff for each relay seemed enough. With many relays, a refused viewer then walks the whole list at one hello for each round trip. Between backoffs,
  its search also took the silence for blocked UDP and opened WebSockets.
- The page's worker ignored the refusal, and fell back to WebSocket. Only a test in a real browser showed it.

## Result

The proof, the idle steps and the backoff were measured only together. Without [cpu-admission](cpu-admission.md), in one run each on a shared machine, recovery fell
from over 8,300 ms to 410 ms, the lowest frame rate rose from 0 to 28.5, and the relays admitted 1,321 viewers instead of 994.

With it, in three alternating runs on a 32-core VM. The host withheld up to a sixth of the busy time, most in the second run after the change:

| | Before | After |
|---|---|---|
| Relay loss in the storm: recovery, ms | Over 8,300 in all | 0, 0, 383 |
| Its admitted viewers | 1,189, 1,261, 1,100 | 1,567, 1,171, 1,506 |
| Three of four relays stop, 2,000 viewers: recovery, ms | 3,889, 9,816, 7,150 | 1,255, invalid, 1,085 |
| Admissions a second for each relay, over the best 0.4 s of the storm | 490, 508, 404 | 940, 605, 900 |
| Longest wait for an answer in the storm, ms | 4,483, 3,552, 5,759 | 438, 440, 458 |

The aim of 1,000 admissions a second is missed. While they last, the relay's streams grow from 350 to 800, and take 35% to 65% of the core.

The socket filter is not missed at 0.3 of the CPU in `starved_relays.toml`. In two real runs each, recovery took 1,205 and 1,182 ms without it, and 2,028 and 1,174 with it.
The simulator, with its first estimates of CPU costs, shows the storm's failure too: over 3,300 ms before, and 335 ms after.

## The last relay on a slower host
`scenarios/regression/last_loaded_relay.toml`, 2,000 viewers, on 32 virtual cores with 4 to 11% steal, one run each. Both were valid.

| | Admitted | Recovery | Evicted | Frames a second, 3 s after the fault |
|---|---|---|---|---|
| `56fe1517` | 76% | Over 4.5 s | 15 | 12 |
| `223f11ce` | 100% | Over 4.5 s | 9 | 21 |

On ten cores, all eight runs were invalid, since the load generator lacked CPU. The real run of this scenario has therefore never passed as a test, and its P3 and P5 are an expected failure (CPU-2).
Whether one core can carry that many at all on this host was not measured.
