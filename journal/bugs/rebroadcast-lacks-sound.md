# A rebroadcast's recording is said to lack sound (T35-1)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** `verify` and `export` of a rebroadcast's own recording said that 1 to 7 s of sound are missing, and exited 0.
- **Cause:** A rebroadcast sends frames without sound before and after its range. Since the fix of T29-3, frames without sound count as missing sound.
- **Fix:** The player sends silence wherever it has no sound. Silence only around the range would make a show without sound look as if it had lost all of it. The fix of T29-3 stays, since hiding lost sound was worse.
- **Cost and limits:** The recording of a rebroadcast has silence where its source lacked sound; `verify` of the source still counts that.
- **Test:** `SendsSoundWithTheFramesOfItsLead` was an expected failure.
