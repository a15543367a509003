# Limits of a show that continues without etcd (S2, S9, W5, L7)

Models found these in design reviews and fault tests. They remain open.

## No fix is possible

**S2: a hold misses cut-off nodes.** Take an encoder, a relay, their rigs and their viewers, with no link to the rest. In one run the
operator holds the stage; in another, all other machines have failed. The group receives the same messages in both, so it acts the same.
The show must continue in the second run, so it continues in the first. A lease would stop both. The command fails and names the nodes.

**W5, L7: an old disk restores `live`.** In one run an encoder saves `live`, and then etcd is lost. In another, a hold follows, and then
etcd and every disk that saw the hold are lost or rolled back. The surviving bytes are the same. The first run must keep the confirmed
`live`, so the second does too. One surviving disk with the hold is enough to restore it.

**S9: a relay's key can take a viewer's seat.** Tickets and resume tokens are bearer credentials, and a viewer shows them to each relay that it
joins, keeps as a standby or tries. Such a relay can present them to another, and then sends what the owner's second device would send. The newest
viewer must win, so the owner is displaced.

A relay can also take the seat of a ticket that it has never seen, in three ways: it reports a newer seat, answers as a registrar with an eviction,
or signs a resume token with `resume.key` and joins another relay with it. The third cannot be closed while viewers may fail over from relays of
0.1.0. In one run, the owner's second device joins such a relay and fails over at once, with only its resume token. In another, a relay's key makes
the same bytes. The second device must win in the first run, so the forger wins in the second.

A proof of the ticket in each report would close only the first two, so none was built. It also has no safe form: the ticket itself would give every
registrar every ticket, and a MAC under its bytes would let two tokens with one `jti` share a seat. A relay can
[no longer](stale-revocation-list.md) report a false revocation.
