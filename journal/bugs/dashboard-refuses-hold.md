# The dashboard refused a Hold after its own Go live (T8-1)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** A Hold within 2 s of Go live was refused, so the stage stayed on air. The page could then erase the refusal.
- **Cause:** The fix of DASHBOARD-1 sent the change time of a status that lacked the page's own change. The earlier click's success replaced
  the later click's rule for clearing its message.
- **Fix:** A live stage can always be held. An off-air click that follows the page's own click is unconditional, and only the last click
  shows its result.
- **Cost and limits:** A delayed Hold can take a later show off air.
- **Test:** "applies Hold before the page shows its own Go live", the same for End, and "keeps a click's failure although an earlier click
  then succeeds" failed without the fix.
