# Replay ignored registered archive nodes

ARCHIVE-9, OPERATOR-17. Found by an independent tester (a model) of the archive.

- **Symptom:** `follow` and `verify` missed a replacement node.
- **Cause:** The addresses came from the configuration.
- **Fix:** They come from the membership, those that answer first. A running `follow` still omitted what a node that joined later backfilled, as another independent tester (a model) showed; it now reads the membership every 2 s.
- **Test:** `ArchiveReaderTest`, whose operator's file lists no archive node, and its `AFollowerGetsTheReportsOfANodeThatJoinsLater`.
- **Reproduction:** the tester's scripts passed in one run each.
