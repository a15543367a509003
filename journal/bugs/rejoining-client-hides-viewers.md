# ACCESS-14: a client that kept rejoining let others share its seat

- **Found by:** An independent tester (a model) of access control
- **Symptom:** While a client joined with a new viewer id every 40 ms, other viewers of its ticket were not displaced.
- **Cause:** A viewer counted only if it was heard after the newest join. Reports are up to a second old, so none ever was.
- **Fix:** The registrar counts the seats that newer viewers need: two viewers share one only if the first was last heard before
  the second joined.
- **Cost and limits:** None known. The rejoining client itself is [S4](seat-sharing-limits.md).
- **Tests:** `ViewerThatKeepsRejoiningDoesNotHideTheOthers`, which failed before the fix. There is no script.
