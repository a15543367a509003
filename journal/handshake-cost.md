# The CPU cost of a join

A viewer opens three DTLS sessions, so 20,000 joins in 5 s are 12,000 handshakes a second. In a profile of 5,000 real viewers, a handshake
cost about 0.8 ms on the relay and 1.3 ms in the viewer.

## Roofline

`handshake_benchmark` runs both ends in one thread with warm caches. Figures are CPU time on an AMD EPYC VM, with OpenSSL 3.0.

| Operation | µs | Relay | Viewer |
|---|---|---|---|
| X25519 key and shared secret | 45 + 36 | 1 | 1 |
| ECDSA P-256 signature | 23 | 1 | |
| Signature check | 69 | | 2 |
| Sum, µs | | 104 | 220 |

A ticket check, once for each viewer, takes 82 µs, of which 69 are the signature. A resume token takes 2 µs.

## Attempts

A third of the viewer's time went into parsing the relay's certificate: for each one, OpenSSL 3.0 builds a decoder by walking every
algorithm of the library context.

| Attempt | Result |
|---|---|
| A provider that forwards to the default one, with only two key types and one decoder | No gain above the noise. The walk still copies the entries of all ciphers and digests |
| The same with one list of 13 algorithms for all operations | Kept. In alternating runs, the viewer fell from 609, 587 and 621 µs to 487, 493 and 630; in the last run the bare operations were slower too. The relay stayed at 260, with 341 in that run |
| Session resumption for the standbys | Not built. In DTLS 1.2 it gives up forward secrecy, and every relay would hold the key to all sessions |
| A cache of verified certificates | Not built. It would save about 100 µs, but only in the load generator: a real viewer meets each relay once |

The viewer is at 2.2 times the roofline and the relay at 2.5. The rest is spread over OpenSSL's state machine, algorithm fetches and
allocations; the largest item is building the P-256 group for the certificate's key, about 5%. With cold caches, as in a real storm, a
handshake costs two to three times the benchmark's figure.

## A relay's fixed cost

A real relay with five viewers woke 22 times for each frame, at about 90 µs each with cold caches, and no function of ours took over
1.5%. The lever is therefore the number of wake-ups: fewer layers from upstream and slower subscriptions (`relay-tree.md`), and
fewer blocks and feedback messages (`relay-fan-out.md`).
Fourteen real relays with 70 viewers used 0.61 cores with the former changes and 0.40 with both, one run each.

## Admissions in a join storm

A profile in steps of 100 ms showed that handshakes are only half of the limit. A relay with 350 viewers was 39% busy, and gave 55% to handshakes in the storm's first step. Two steps later its streams took about 70%, and the rest of the
handshakes waited for idle time. In its first second, a stream has two sends and one feedback message for each frame.

A busy relay that gets over 500 hellos a second now gives each new connection only the base layer for 400 ms. Viewers that already play are untouched.
`relay_loss_in_join_storm.toml` without its fault, at `viewers_3500`; both variants side by side on the halves of a quiet 32-core VM, which they exchanged for the second seed:

| Admissions a second of each relay, over its best 0.4 s | Seed 1 | Seed 2 |
|---|---|---|
| With [the cheaper streams](relay-cost-per-viewer.md) | 750, 805 | 982, 1,122 |
| And the deferred detail | 990, 947 | 1,185, 1,005 |

A relay is full after about 400 more viewers, so this measure cannot exceed about 1,100 to 1,300 however cheap a handshake is. The best 100 ms had 104 and 132 admissions.
Fetching OpenSSL's algorithms once, and generating ephemeral keys ahead, would save an estimated 25 and 45 µs of about 440, and were not built.
