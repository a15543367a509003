# Limits of a show that continues without etcd (S2, S7, S9, W5, L7)

Models found these in design reviews and fault tests. They remain open.

## No fix is possible

**S2: a hold misses cut-off nodes.** Take an encoder, a relay, their rigs and their viewers, with no link to the rest. In one run the
operator holds the stage; in another, all other machines have failed. The group receives the same messages in both, so it acts the same.
The show must continue in the second run, so it continues in the first. A lease would stop both. The command fails and names the nodes.

**W5, L7: an old disk restores `live`.** In one run an encoder saves `live`, and then etcd is lost. In another, a hold follows, and then
etcd and every disk that saw the hold are lost or rolled back. The surviving bytes are the same. The first run must keep the confirmed
`live`, so the second does too. One surviving disk with the hold is enough to restore it.

**S7: a control node's key can delete spooled seconds.** Control nodes are the only path to the manifest. One can tell the archive nodes
that a second is reported or deleted, so authenticating forwarded requests would not protect the spool. Only a quorum of signed answers
would, which is another design. Access to previews through forwarded requests could be closed, and is not.

## Not fixed

**S9: a relay's key can end a viewer's session,** by reporting a newer seat or a revocation to the viewer's relay. Seats are enforced
without a coordinator, and every relay has `resume.key`. The effect ends with a restart of that relay, and never reaches etcd.
