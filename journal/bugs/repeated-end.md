# A repeated `stage ended` added a gap to the finished show (T5-5)

- **Found by:** An independent tester (a model) of the stage history.
- **Symptom:** `stage ended` and `stage rehearsal` within one second, on a stage that had ended earlier, extended the finished show to that second.
- **Cause:** `derive_show_events` took the time of the last `ended` as the time at which the stage had ended.
- **Fix:** It uses the first of consecutive `ended` changes.
- **Test:** `ARepeatedEndAddsNoGapToTheShowThatEnded`.
