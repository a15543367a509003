# Faults against the outside world

**Problem.** A review of what the system assumes of DNS, browsers, load balancers and Linux found ten wrong assumptions, and a trial in Chromium found twelve faults of the
pages. Five were already fixed: the unpaged read of revocations, cropping by undistortion, large cookies, the alerts' interval, and a stalled click's deadline.

## A browser changed its ICE candidate pair

With an A and an AAAA record, Chromium started on one family and later selected the other. The relay knows a session by its source address, so the session died: 7 to 12
connections in 25 s, instead of 2.

| Option | Verdict |
|---|---|
| The relay follows the pair, as RFC 5763 asks | Not built. The kernel steers WebRTC to a thread by source port, so the second pair reaches another thread. It also needs a path challenge, or a viewer could aim its stream at a spoofed address |
| The relay answers STUN only for the first address | Not built. If that family's return path is broken, the viewer never connects |
| The page offers candidates of one family to each connection, and starts the next family after 250 ms | Chosen. It costs nothing where the first family works, and the page remembers the one that did |

## Native clients

A wrong guess: I expected the simultaneous DTLS hellos over both families to replace each other's handshake at the relay. A grid of 36 pairs of delays connects every time,
since a second address must first return a cookie. The grid stays as a test.

The weakness was the order of addresses. `getaddrinfo()` returns every IPv6 address first, and TCP gives each 250 ms, so with broken IPv6 and 20 AAAA records a handshake's 5 s
end before the first IPv4 address. Answers now alternate between the families. A timeout puts the other family first, which also covers a path that drops only large packets.

glibc discards a truncated answer if TCP fails. A lookup that fails or is slow is now repeated with `RES_IGNTC` and EDNS. A browser has its own resolver, so the manual also
advises answers that fit 512 bytes.

## Drops in the device's queue

Linux reports them only with `IP_RECVERR`. That option also makes each ICMP error fail the socket's next call, whatever its peer, and queues the error in the receive buffer.
So a failed call empties the error queue and is repeated once. `SndbufErrors` in `/proc/net/snmp` needs no option, but counts every process, and the sends that are repeated after `EAGAIN`.

## Idle HTTP connections

Keeping every connection for over ten minutes, as Google's load balancer needs, would fill the listener's slots in a join storm. Only a request with a proxy's header gets that timeout.

## The pages

- The player polls the visibility of the document and of the WebXR session with each status, so the order of their events cannot matter.
- three.js 0.170 throws in its own listener if a session ends before `setSession()` has finished, and keeps the headset's resolution. The page first requests what a browser may refuse.
- Browsers ignore `stale-if-error`, so a reload during the relay's outage needs a service worker. It handles only the navigation.
- The dashboard still counts the freezes of relays that have restarted, but beside the count of `status`.
