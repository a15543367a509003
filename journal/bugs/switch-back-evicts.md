# A return to the admitted stage was refused as `Full`

- **Found by:** An independent tester (a model) of the fix of LIVE-5, which caused it
- **Symptom:** A viewer in the reserve lost its picture after switching there and back within a round trip, or after its stage's
  cap rose.
- **Cause:** Every request for more than the current reservation counted as a switch, which must fit outside the reserve.
- **Fix:** That rule omits a stage that the connection had in the last 15 s, and a new connection.
- **Cost and limits:** Such a return may use the reserve.
- **Tests:** `ViewerInTheReserveMayReturnToItsStageAfterASwitchOrAHigherCap`.
