# A rebroadcast's recording is said to lack sound (T35-1, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** `verify` and `export` of a rebroadcast's own recording said that 1 to 7 s of sound are missing, and exited 0.
- **Cause:** A rebroadcast sends frames without sound before and after its range. Since the fix of T29-3, frames without sound count as missing sound.
- **Fix:** None attempted. The player could send silence there. The fix of T29-3 stays, since hiding lost sound was worse.
- **Cost and limits:** None.
- **Test:** `SendsSoundWithTheFramesOfItsLead` is an expected failure.
