# Sound beyond a header's length did not play (T31-4, narrowed)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** A WAV file of over 2 GiB that sox wrote to a pipe, and FLAC files joined by a stream copy, played only their start, without an error.
- **Cause:** libsndfile stops at the declared length, and only a file that is shorter was detected.
- **Fix:** A WAV file of over 2 GiB is refused if over 16 MiB of it are not declared samples.
- **Cost and limits:** Less than 16 MiB may be tags, and is ignored. No fix was tried for FLAC: its frame numbers restart in each part, so the file cannot be sought, and detecting that means decoding all of it at each start.
- **Test:** `RefusesAWavFileThatExceedsItsPlaceholderLength` failed without the fix. `LoopsOrRefusesAFlacFileWithFramesBeyondItsLength` is an expected failure.
