# An apostrophe in a stage name gave invalid TOML (T20-7)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** `init --stage "Rock'n'Roll"` wrote a file that it could not read.
- **Cause:** toml++ 3.3 leaves a key bare if its only special character is an apostrophe.
- **Fix:** Such a name is written as a string.
- **Cost and limits:** None.
- **Test:** `WritesAStageNameWithAnyPrintableCharacter` failed without the fix.
