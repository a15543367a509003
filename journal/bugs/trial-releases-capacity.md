# A lost trial resold a moved viewer's capacity (T14-2), and a dead relay kept it withheld

- **Found by:** An independent tester (a model) of this round's fixes. The second was a recorded cost of [the earlier fix](partition-oversells.md).
- **Symptom:** In a partition, each short pause of the other relay admitted three more viewers to a show of six. And while any relay was down,
  a viewer that moved and left within 6 s stayed withheld for 10 minutes.
- **Cause:** A trial erased the viewer's moved entry, and its return to standby added none. A trial on another cut-off relay did the same through
  the registrar. In the other direction, a registrar released an entry only 5 s after the move, and no relay reported a viewer that had left.
- **Fix:** Every active session that ends without the viewer leaving the show adds an entry, so an entry is only ever handed on. Any later report of
  an active session can therefore release it at once, and a closed primary is reported one last time. Incomplete sums count the entries, since one
  relay can hold more of them than it has room for. The client closes a demoted session only once its relay has confirmed the demotion, or after 0.8 s.
- **Cost and limits:** A cut-off relay also withholds for the other side's viewers that tried it. Entries are in memory, so a relay that restarts inside a
  partition admits on its own figures, as the manual says. The second bug is only partly fixed: [two cases remain (T25-3)](departed-viewers-stay-withheld.md).
  The earlier release also widens [T25-1](earlier-move-oversells.md).
- **Tests:** `ALostTrialKeepsAMovedViewersCapacityWithheld`, the former expected failure, `ATrialOnAnotherCutOffRelayResellsNothing` and
  `ViewersThatMoveAndLeaveWhileARelayIsDownReleaseTheirCapacity`.
