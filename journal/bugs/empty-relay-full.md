# W7: an empty relay answers `Full` after many sessions expired

- **Found by:** The project's own journal
- **Cause:** A relay withholds capacity for 10 minutes for each viewer that fell silent without leaving.
- **Why no fix exists:** A suspended viewer and a departed one send the same: nothing. Let a relay admit whenever it is empty, and
  let each audience of C viewers be suspended for 15 s. After 10 minutes, 40 C viewers hold resume tokens, and the relay can carry
  2.5 C at half of the frame rate. If they return, the others are evicted, which breaks P5;
  [LIVE-9](shared-ticket-sleepers.md) showed that on real processes. Refusing a new viewer breaks no promise.
- **Status:** Open. Viewers that leave in an orderly way or play elsewhere release their capacity at once.
- **Expected failure:** `AnEmptyRelayAdmitsAViewerAfterManySessionsExpired`.
