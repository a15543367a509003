# A repeated End ended the next show (T20-2)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** End was clicked twice while the dashboard's server was paused. When it resumed, it ended a show that had started meanwhile.
- **Cause:** Since the [fix of T8-1](dashboard-refuses-hold.md), a click that followed the page's own click had no condition.
- **Fix:** Such a click is refused if the stage has ended and changed again since the page showed it.
- **Cost and limits:** None.
- **Test:** "refuses a repeated End that arrives during the next show" failed without the fix.
