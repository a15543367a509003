# A venue with outbound connections only

Relays and archive nodes connected to encoders for media, the timebase and the spool. Operators called every node, and a relay's timebase
parent could be a rig. A venue behind NAT therefore needed a VPN. Only the options marked as chosen were built.

## Media

| Option | Verdict |
|---|---|
| The encoder opens one connection to each node that the tree assigns to it | After a failure, any relay may subscribe to any encoder, with one connection for each stage |
| One tunnel to each node, carrying numbered channels | A header on every media packet, and a second implementation of connection state |
| UDP hole punching | Fails behind NAT that chooses a port for each destination |
| A signaling connection, on which the node asks the encoder to connect to it | Chosen. Media packets are unchanged; a new connection takes two round trips |

The subscriber still attempts its own handshake, so a wrong verdict about reachability costs only the signaling.

## When to signal

Always signaling would take 8,000 connections for 40 encoders and 200 relays, in clusters that need none. A setting would be one more
thing to get wrong on the night. Control nodes must be outside such a venue, so one of them probes the node. The probe waits 5 s, so that a
busy machine does not count as a firewall. The verdict is saved: a restarted encoder needs neither that time nor a control node.

## HTTPS

A WebSocket to each control node would need its own framing of requests. A long poll reuses the HTTP client and its timeouts. Callers learn
the routes from the control nodes' memory rather than from the membership, so `status` sees the venue without a quorum, and no stored record changed.

`tests/system/test_deployment.py` runs a show behind the nftables rules of docs/deployment.md. Failover times and the throughput of
the forwarded spool have not been measured on real processes, and the simulator has no NAT.
