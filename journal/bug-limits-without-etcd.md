# Limits of a show that continues without etcd (S2, S7, S9, W5, L7)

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

A relay can also report the seat of a ticket that it has never seen. Closing that needs a proof of the ticket in each report, and none was built. The
ticket itself would give every registrar every ticket. A MAC under the ticket's bytes would let two tokens with one `jti` share a seat. A relay can
[no longer](bug-stale-revocation-list.md) report a false revocation.

## Not fixed

**S7: a control node's key can delete spooled seconds.** It can forge a forwarded request to an outbound-only encoder, forge that encoder's answer, or
tell archive nodes that the manifest lists a second as reported or deleted. A forged deletion also removes archived seconds. Each path is enough by
itself, so signing the forwarded requests alone would change nothing.

For recordings of 0.1.0 no fix exists. A deletion that it confirmed may survive only as an unsigned manifest entry, which archive nodes must apply, and
a control node can produce the same bytes. For later recordings, a fix needs deletions that the operator signs, signed requests and answers through
the gateway, and the holders' confirmation before a spool releases a second. That was not attempted.
