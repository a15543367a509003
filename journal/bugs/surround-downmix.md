# Surround channels reached the wrong ear

CLIENT-7 and FILE-8; found by independent testers (models) of the inputs and of the files.

- **Symptom.** In 6.1 FLAC, side left played on the right. A FLAC channel mask was ignored, and top channels lost their side.
- **Cause.** The default order had the back center last, libsndfile does not read FLAC's mask tag, and top channels had no gain of
  their own.
- **Fix.** `channel_layout.cpp` follows RFC 9639, reads the tag with libFLAC, and has gains for the top channels.
- **Cost and limits.** None known.
- **Test.** `AudioFileTest.MixesEachSurroundChannelToItsSide` and `FollowsTheChannelMaskTagOfAFlacFile`. Both scripts pass.
