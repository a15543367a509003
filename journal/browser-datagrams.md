# Datagrams for browsers

## Problem

The browser was the only client that a fan could use. It ran over TCP and had never been scored. Once it was
([browser-scoring](browser-scoring.md)), eight browsers on the arena scenario had 67% good seconds under CUBIC, beside
98.6% for native viewers in the same run. On busy Wi-Fi, TCP carried 3.5 Mbit/s and 2 of 52 seconds were good.

## Options

| Option | Result |
|---|---|
| WebSocket under BBR | Busy Wi-Fi rose to 12.5 Mbit/s, but each loss still delays all later frames. Kept as the fallback |
| WebTransport, or usrsctp for the data channel | Not built: both libraries impose their own congestion control |
| A data channel with our own SCTP framing | Built. It carries all feedback, and media in Firefox. Chromium sent 1,983 packets for 3,820 received |
| Media as the payloads of an SRTP audio stream | Chosen where a probe arrives: 159 packets sent for 1,909 received, 37 fewer bytes in each, the native encryption path on the relay, and arrival times from the network thread |

| How the page learns a relay's fingerprint | Result |
|---|---|
| In the relay list | Not built: 32 bytes more for each relay in a list that must fit one datagram, and a second kind of address in the client core |
| `GET /webrtc` from that relay | Chosen. It adds up to three round trips, which standbys pay before a failure. A dead relay costs a request instead of a peer connection |

## What went wrong

- No SRTP probe reached the worker while the transform was set after `createOffer`. Chromium bypasses a transform that
  is not set in the task that creates the receiver.
- A closed tab kept its seat for 30 s, since Chromium sends no DTLS alert for a discarded page. The page now closes its
  connections on `pagehide`.
- OpenSSL 3.0 ends a DTLS connection on an unauthenticated record that is shorter than a nonce and a tag. A test of every
  truncation found this; such records are now discarded first.
- Firefox did not connect to a loopback address with any of four preferences. On the machine's own interface it needs
  none.
- The first scored runs were no better than TCP, and I suspected the page's main thread. It was 16% busy, and animation
  frames were on time. The page received 53 to 59 frames in 2 s and showed as few as 15. It selects a frame for the
  next refresh, 17 ms ahead, and the display gate's margin allowed for that step again. Arena's playout delay is near
  the limit, so frames decoded in time were dropped as late. The page's gate now keeps only the rig's clock error.
  Before that fix, with 600 native viewers, SRTP scored 61.3% against 62.7% for CUBIC and 56.0% for BBR, and 20.5% with
  bitstream version 2 on a saturated machine (native: 84.5%).
  [browser-good-seconds](browser-good-seconds.md) continues from there.

## Pending WebSocket handshakes

`benchmarks/browser/network_change.toml` cuts the link for 2 s and changes the address, with 40 relays. Without a limit
on pending handshakes, three Chromium viewers on WebSocket froze for 5.1, 7.6 and 9.5 s, and with WebRTC for 3.7, 4.0
and 4.8 s (one run each, on a busy 8-core machine).

The limit of eight pending handshakes has not been shown to help: with it, the same viewers froze for 6.8 to 9.4 s on
WebSocket and 11.1 to 12.2 s with WebRTC, at a load average of 70. A likely cause is that handshakes begun during the
outage hold every slot until they expire. The scenario's criterion of 4 s fails.
