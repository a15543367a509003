# Sound that stopped early was not counted as missing (T29-3)

- **Found by:** An independent tester (a model) of the archive.
- **Symptom:** An audio rig crashed 10 s before a show's end. `export` and `verify` reported no missing audio packet.
- **Cause:** `MediaLossCounter` counted only the runs between two packets.
- **Fix:** It also counts from the last packet to the last frame, if that is over 0.5 s, and from the first frame to the first packet, if that is over 2 s.
- **Limit:** A selection without any sound in it or in the adjacent seconds counts none, like a show without an audio rig.
- **Test:** `SoundThatStartsLateOrStopsEarlyIsCounted`.
