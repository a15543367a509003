# A rebroadcast played media outside its range (T29-5)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** `replay broadcast --from 2.9 --duration 1.2` put 3 s on air.
- **Cause:** `feed_player` passed whole segments, and `trim_off_air_start` rounded the start down.
- **Fix:** Media outside the range is marked as off air, so the rest of the first and last second is empty and silent.
- **Test:** `ARebroadcastPlaysOnlyTheSelectedPartOfASecond`.
