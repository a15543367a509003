# A second with only sound hid a dropout next to a selection (T17-5)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** An export had 66 of 90 frames, and reported no loss.
- **Cause:** The loss was bounded only if the adjacent second was absent.
- **Fix:** A second without frames counts like an absent one.
- **Cost and limits:** None.
- **Test:** `ALossNextToASecondWithOnlySoundCounts` failed without the fix.
