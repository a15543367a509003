# S4: a partition or a modified client lets viewers share a seat

- **Found by:** The project's own documents
- **Partition:** A relay that is cut off sees the same messages whether a viewer has failed over to it or a second device has
  joined, since the first device is visible only from the other side. It must serve the former (P3), so it serves the latter. The
  registrars displace one within seconds of the partition's end.
- **Modified client:** A client that rejoins with a new id sends what a reloaded page sends, and the newest viewer must play at
  once. A limit on joins would bound the gain but also lock out a paying viewer with a crashing application, and was not built.
  Such a client can anyway forward the frames that it decodes. It no longer [shields other
  viewers](bug-rejoining-client-hides-viewers.md).
- **Status:** Open. Revoking the ticket ends both.
- **Expected failures:** `ViewersOnTwoSidesOfAPartitionDoNotShareASeat`, `ClientsThatKeepRejoiningDoNotShareASeat`.
