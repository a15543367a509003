# ACCESS-5: viewers stayed `ended` after their stage was added again

- **Found by:** An independent tester (a model) of access control
- **Symptom:** No frame followed `stage remove`, `add` and `live`.
- **Cause:** The relay detached the sessions, and no side repeated the request.
- **Fix:** The relay closes those sessions when the stage returns, so clients of any version join again.
- **Cost and limits:** Three handshakes for each waiting viewer.
- **Tests:** `SessionIsClosedWhenItsRemovedStageIsAddedAgain`. The script passes.
