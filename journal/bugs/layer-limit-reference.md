# `decode --layers` failed on a valid file (FILE-2)

**Found by** an independent tester (a model) of the codec and files: with 2 to 4 layers of a scene that grows,
`decode` said that a reference was missing.

**Cause.** A file stores one color track. `select_stored_units` skipped it in a frame whose requested geometry is nearly
as coarse as its base layer. If the next frame's base layer was coarser, that frame used the track, whose delta form
refers to the skipped one.

**Fix.** The stored track is decoded for every frame, and a second decoder produces the coarse points where they apply.
Deciding for a whole chain was rejected, since a chain can continue in a later batch.

**Cost.** A small `--layers` above 1 now decodes the stored track, as larger ones did. Not timed.

**Exports** do not take this path, by reading: `FormSelector` ends a frame before the first layer that lacks a unit.

**Test.** `RandomVxcFile.DecodesWithEveryLayerCount`. Before the fix, 1 of 800 seeds failed (500); CI runs it as
`SlowGrowingScene`.

**After the fix,** all 800 seeds and the tester's script pass.
