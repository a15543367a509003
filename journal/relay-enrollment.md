# Relay enrollment

A new relay took about eight manual steps and the offline CA key, and `voxcast up --relays 200` had not started after 50 s.

## Start-up

The first suspects were the configuration file, registrations and the web assets. A profile of 70 relays showed 44% of the CPU time in
OpenSSL instead, and a membership still at revision 2. The code suggests why: a node whose timebase sources are silent for 200 ms opens
connections to twice as many, and on a saturated machine those handshakes delay the answers further. Starting 16 relays at a time hid that in
`up`. The load test starts all at once, and with 200 relays its proxy ran out of its 20,000 sockets, one for each pair of nodes.

The search now polls six silent sources of each role, so it still finds an encoder when every relay is dead. The load test then starts
200 relays in 7.3 s on 8 cores. `up --rigs 3 --points 20000` on three cores of a shared machine, one figure for each run:

| Change, each added to those above | 100 relays | 200 relays |
|---|---|---|
| Unbounded search, batches of 16 | 10.5 s | 19.7 s |
| Bounded search, no batches | 10.4 s | 48 s; not ready after 60 s |
| An unsynchronized subscriber tries only its two parents | 9.8 s | 39 s; not ready after 60 s |
| Search polls back off from 50 to 500 ms; batches of 50 | 7.3 s, 8.5 s | 20.0 s; 56 s beside two stray load tests |

Removing the batches was a wrong guess: 200 starting processes on three cores starve etcd and the encoders. The two parts of the last row
were not measured apart. Batches are now larger because a restarted relay takes 2 s to become ready.

## Readiness

A relay was ready once it had the timebase. In 13 of 16 starts it then still withheld all capacity, because the cluster's load had not
arrived. It is now ready when it admits viewers and has its membership, or after 2 s without an upstream node or etcd.

That was not why the system test lost its viewer. With a delay of 1 s after readiness, at least 6 of 14 viewers still moved away. The test gives
the relay a region of its own on a busy machine, where the first round trips differ by more than the 10 ms that makes a viewer change regions.
In the same region, none of 14 had moved by its first report. The test now stops the other relay, and checks one viewer and the count of refusals.

## The issuer

Only the last option was built.

| Option | Verdict |
|---|---|
| An intermediate CA with name constraints | Existing CAs have a path length of 0, which forbids it |
| A second root in `ca.crt` | Every node and headset application needs the new file, and etcd would trust it too |
| Proxy certificates (RFC 3820) | Chosen. OpenSSL makes the subject extend the issuer's, so the role is fixed. etcd rejects them |

The costs: Prometheus uses the same verifier as etcd, and a DTLS flight has two certificates. Where that exceeds one datagram, the
handshake takes a cookie round trip.

## Renewal

The first version drained and restarted the relay. Replacing each thread's TLS and DTLS contexts would have touched every transport class.
Instead, all contexts share one certificate callback, which sets the renewed certificate on each new handshake.

WebRTC handshakes keep the certificate that the process started with, since browsers cache its fingerprint. Chromium checks only that
fingerprint: `show_address.spec.ts` connects after the certificate has expired. Firefox and Safari were not tested for this.
