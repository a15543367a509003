# Audio files were silent or looped early

FILE-3 and FILE-5; found by an independent tester (a model) of the codec and files.

- **Symptom.** A FLAC file written to a pipe gave a silent show, and a VBR MP3 file without a Xing frame looped early. Nothing
  reported an error.
- **Cause.** The source trusted the header's length, ignored failed seeks, and had no way to report a failed read.
- **Fix.** The length is verified at the last frame, or else counted by decoding. MP3 goes through libmpg123, since libsndfile
  stops at its estimate. Files of which only a part would play are refused. A failed read of an audio or image source stays in the
  rig's status for 10 s, and playback continues after the damage.
- **Failed attempts.** `mpg123_open_fixed` stops after the first of several concatenated files.
- **Cost and limits.** A file without a length is decoded once at startup, and MP3 and Ogg files are scanned. libmpg123, libFLAC
  and libogg, which libsndfile needs anyway, are linked directly.
- **Test.** `AudioFileTest`, `PcmPipeTest.ReportsAFailedRead`,
  `RigSubscriberTest.RigReportsABriefFailureOfItsAudioSourceForSeconds`. Both scripts pass.

## A WAV file with MP3 data was refused

T4-4a; found by an independent tester (a model) of this fix.

- **Symptom.** The intact file was "truncated or corrupt".
- **Cause.** The decoder was chosen by the container, and libsndfile's length of MP3 data is an estimate.
- **Fix.** MP3 data goes through libmpg123 in either container.
- **Test.** `AudioFileTest.LoopsAllOfAWavFileWithMp3Data`.
