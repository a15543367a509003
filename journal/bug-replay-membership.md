# Replay ignored registered archive nodes

ARCHIVE-9, OPERATOR-17. Found by an independent tester (a model) of the archive.

- **Symptom:** `follow` and `verify` missed a replacement node.
- **Cause:** The addresses came from the configuration.
- **Fix:** They come from the membership, those that answer first.
- **Test:** `ArchiveReaderTest`, whose operator's file lists no archive node.
- **Reproduction:** the tester's scripts passed in one run each.
