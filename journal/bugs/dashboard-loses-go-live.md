# The dashboard lost a Go live that followed its own Hold (T10-5)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** With a paused control node, the stage ended on hold without an error.
- **Cause:** The [fix of T8-1](dashboard-refuses-hold.md) enabled Go live at once. It found the stage still live, and the Hold committed
  after it.
- **Fix:** Go live stays disabled while the page shows the stage live.
- **Cost and limits:** A third quick click can still be refused, with a message.
- **Test:** "keeps a click's failure although an earlier click then succeeds" checks the button, and failed without the fix.
