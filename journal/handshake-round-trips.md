# Round trips to a first frame

## Problem

A new session took four round trips: cookie, certificate, Finished and the join request. Three results paid for them.

- **Generated seed 16480** (recovery 2,016 ms). A relay 92 ms from the encoders restarted. It needed three round trips for its
  handshakes and 116 ms for the timebase. A viewer 145 ms away needed its four round trips, was refused once, and saw a frame after 771 ms.
- **Seed 16258** (2,469 ms). The only relay resumed 228 ms before a link stall. At a round trip of 133 ms, only a request that leaves
  with the client's second flight gets a frame through in time.
- **The 289 ms freeze** of `relay_faults.toml` with 20,000 viewers. All four viewers that we traced had lost their nearby standby
  with their primary. They began to search 145 to 170 ms after their last packet, and needed 150 to 170 ms more for a session.

The floor for a peer that holds no state is two round trips: one to authenticate the server, and one for the request.

## Options

| Option | Round trips | Result |
|---|---|---|
| Session resumption with a cluster-wide ticket key | 3, or 2 without the cookie | Not built: it gives up forward secrecy ([handshake-cost.md](handshake-cost.md)) |
| Session keys on disk, so that a restarted relay keeps its sessions | 1 | Not built: it helps only after a restart, and risks nonce reuse after a power loss |
| A cookie that every relay accepts, from an earlier session | 3 | Not built: it needs a shared secret and clock in the transport, and does nothing for a first join |
| False Start, and no cookie while few handshakes are unvalidated | 2 | Chosen |

QUIC's rule replaces the unconditional cookie: the hello is padded, and an unvalidated address gets at most three times what it sent.
Forged hellos can cost 128 handshakes in 5 s, after which cookies return. The costs are that threefold amplification, where there was none,
and a hello of 400 bytes instead of about 180. OpenSSL has no False Start option. The client exports the SRTP keys once
`SSL_get_state` shows that it has written its Finished, and a unit test fails if a later version refuses that.

Clients and relays of the previous release interoperate with this one in both directions (`voxcast watch` against `voxcast up`).

## Results

The two halves were measured together, in simulation. Seed 16480 recovers in 1,831 ms, and in seed 16258 every viewer gets a frame before the stall.

Review found two defects. To survive an address change, the acceptor took handshake datagrams from any source, and then repeated its
flight to that source, which defeated address validation. Flights now go only to the hello's address. And a session that was already
playing timed out if every copy of the server's Finished was lost; any authentic packet now confirms it.

Seed 16258 first still failed. The client took the whole handshake as its first round-trip estimate, where it had taken a third.
A handshake that had waited for the relay gave 400 ms, so one lost request was repeated after 200 ms. That estimate is now at most 100 ms.
