# S4: a partition or a modified client lets viewers share a seat

- **Found by:** The project's own documents
- **Partition:** A relay that is cut off sees the same messages whether a viewer has failed over to it or a second device has
  joined, since the first device is visible only from the other side. It must serve the former (P3), so it serves the latter. The
  registrars displace one within seconds of the partition's end.
- **Modified client:** A client that rejoins with a new id sends what a reloaded page sends. The newest viewer must play at once, and
  its relay learns of a newer one no sooner than a message from the other relay arrives. Two devices that rejoin in turn within that
  delay are therefore both served by any relays that keep this promise. Delaying or limiting joins would break it, and would not stop a
  client that shares one viewer id and presents each join as a failover, which P3 protects. Such a client can also forward the frames
  that it decodes. It no longer [shields other
  viewers](rejoining-client-hides-viewers.md).
- **Status:** Open. Revoking the ticket ends both.
- **Expected failures:** `ViewersOnTwoSidesOfAPartitionDoNotShareASeat`, `ClientsThatKeepRejoiningDoNotShareASeat`.
