# Faults of the viewer page and the player (PAGE-3, 4, 5, 7, 8, 9, CLIENT-13)

**Found by** independent testers (models) of the browser and of the clients.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| PAGE-3 | The previous stage's performers stayed under the name of a stage without frames | Only an off-air state cleared the picture | `switchStage()` clears it, and the player skips frames that were received before the switch | `a switch of stages removes the previous stage's picture` |
| PAGE-4 | After Back, the list showed 1 Mbit/s and no limit applied | A restored form value fires no `change` event | The page also applies the value at its start and on `pageshow` | `applies a bandwidth limit that the browser has restored` |
| PAGE-5 | A scene with fewer points than voxels was dotted at full detail | A splat's size followed the voxel size | It follows the spacing of 256 sampled points, up to 8 voxels. A closed surface keeps its size | `splats are as large as a spacing of 4 voxels` |
| PAGE-7 | `dispose()` after the first `setVolume()` threw in the host page | Closing the audio context rejects the pending `addModule()` | A disposed player ignores that rejection | `dispose() right after the first setVolume() reports no error` |
| PAGE-8 | S switched to the stage `side` instead of panning | Every key went to the focused field | A field keeps only its arrow keys | `letter keys move the view while the stage list has the focus` |
| PAGE-9 | A lost WebGL context left a black page with a LIVE badge | Nothing looked at the context | A notice, until it is restored | `names a lost WebGL context until it is restored` |
| CLIENT-13 | Points lay outside `computeBounds()` | It visited 2,048 points | It visits all | `the bounds enclose every point` |

For PAGE-3, the first idea was to clear the picture when the status names another stage. The status is up to 100 ms late, and frames
of the old stage are still queued then, so the frames carry the count of switches instead.

The first two player tests failed for a wrong reason: their stage without rigs was named `idle`, which sorts first and so became the default.

Each test failed without its fix. Screenshots of a performer of 12,000 points show PAGE-5 before the fix and a closed body after it.

**Cost.** A sparse scene fills more pixels. A refused switch shows an empty stage until the next frame. `computeBounds()` is linear in the points; the page calls it only while the view pans.
