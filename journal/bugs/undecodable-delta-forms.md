# `encode` wrote delta forms that `decode` rejected (FILE-1)

**Found by** an independent tester (a model) of the codec and files. A static hall of 100,000 points in integer
millimeters encoded without an error, and `decode` stopped at its second frame.

**Cause.** A scene with many occupied cells gets a cell level of 8 or more, and its motion blocks are one level above
that. The decoder accepted blocks at most 8 levels above the leaves. The encoder did not know that limit, and the
arithmetic does not need it: a parent's center within its block is a fraction of 15 bits.

**Fix.** Both sides use `is_valid_block_level`, which allows 2 to 15 levels. Files that d0219de wrote therefore open.
Limiting the encoder to 8 would have left them unreadable. The encoder's bytes change only for an explicit cell level of
15, which no command selects. A live encoder's cell level is at most 6, so older viewers are not affected. No cost.

**The other limits.** `RandomStream.EveryFormOfEveryRungDecodesToTheSamePoints` draws extents up to 65,536, densities,
scene changes, qualities, base layer caps, cell levels and live ladders, and decodes three forms of 16 layer counts.
Before the fix, 99 of its first 800 seeds failed, all with this error, among them 4, 10 and 31, which CI runs.
The same 800 seeds on files, with the default cap, did not reach the bug: 9,000 points cannot fill enough cells.
Frames near the limit of 16,000,000 points were not tried.

**Wrong guess.** The first attempt at a stored file of d0219de, one point in each cube of 128 voxels, decoded on that
release. The stored one has denser points.

**After the fix,** all 800 seeds, `DecodesAReleasedFileWithLargeMotionBlocks` and the tester's script pass.
