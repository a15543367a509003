# Relay enrollment

A new relay took about eight manual steps and the offline CA key, and `voxcast up --relays 200` had not started after 50 s.

## Start-up

The first suspects were the configuration file, registrations and the web assets. A profile of 70 relays showed 44% of the CPU time in
OpenSSL instead, and a membership still at revision 2. The code suggests why: a node whose timebase sources are silent for 200 ms opens
connections to twice as many, and on a saturated machine those handshakes delay the answers further. `up` now starts 16 relays at a time.
The search is unchanged, so 200 machines that start together without an encoder are untested.

One run each, with `--rigs 3 --points 20000`, on 8 cores at a load average of about 41:

| Relays | Time until ready | CPU time of the nodes |
|---|---|---|
| 50 | 7.5 s | 9.3 s |
| 100 | 13.5 s | 19.0 s |
| 200 | 26.6 s | 38.5 s |

Before the change, 100 relays took 18.6 s and 46.1 s of CPU time, at a load average of 53.

## The issuer

Only the last option was built.

| Option | Verdict |
|---|---|
| An intermediate CA with name constraints | Existing CAs have a path length of 0, which forbids it |
| A second root in `ca.crt` | Every node and headset application needs the new file, and etcd would trust it too |
| Proxy certificates (RFC 3820) | Chosen. OpenSSL makes the subject extend the issuer's, so the role is fixed. etcd rejects them |

The costs: Prometheus uses the same verifier as etcd, and a DTLS flight has two certificates. Where that exceeds one datagram, the
handshake takes a cookie round trip.

A renewed certificate is applied by a drain and a restart. Replacing it in place would have to change each thread's DTLS context together
with the fingerprint that browsers have already fetched.

## Outbound connections only: not built

Connections into the venue today: relays and archives subscribe to encoders; archives fetch the encoders' spools; every node may poll
encoders and rigs for the timebase; operators and Prometheus call every node. Rigs and encoders reach the control nodes outbound.

Design: an encoder computes its possible subscribers from the membership, opens the DTLS connections itself, and the subscriber uses the
accepted connection in place of its own, for the timebase too. HTTPS calls travel over a WebSocket that each venue node keeps to each
control node. Until then, a VPN that the venue dials gives the same effect.
