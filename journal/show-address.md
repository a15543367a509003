# One address for a show

A ticket's link named one relay. The options were a directory service, which is one more thing to keep alive, and letting any relay
stand for the show. Every relay already stores the membership, so the second won.

- UDP already sent its first flight to every address of a name. TCP tried them in order, so a silent first address blocked WebSocket.
  The native viewer now treats each address as a relay, and its ordinary search races them.
- A page cannot see DNS answers. It reads `/relays.json`, which a CDN may cache, and shuffles it.
- Brotli takes the assets from 1,438 to 551 KB.

This does not meet the aim of an answer within 2 s while the busiest quarter of the relays are off. With three addresses drawn by popularity,
55 of 400 viewers waited for the whole outage, 8.4 s (`benchmarks/cluster/join_during_outage.toml`, one run); probably all three were dead.
Next to try: DNS answers of eight addresses, and a relay list that the viewer keeps between runs.
