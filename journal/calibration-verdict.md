# Calibration called a broken picture healthy

**Problem.** With pose errors of 20 cm and 10 degrees, `stage calibrate` exited 0 and every rig was `healthy`, while viewers saw several bodies. A rig was
`misaligned` only if a majority of the others agreed with each other. That rule decides which images to leave out, and it also served as the verdict.

**Options.**

- Leaving out every distant rig gives no picture at all when all are distant. The verdict is now separate, and changes no image.
- A fixed limit of 7 mm would have to hold for coarse images too, whose patches span a limb. The limit is the larger of 7 mm and half a pixel, in three frames in a row.

| Test | Result |
|---|---|
| The demo with 5 mm of depth bias: 2 to 24 rigs, 5,000 to 300,000 points, 70 s each | No rig is reported in any of the 24 runs |
| 12 rigs, errors of up to 3 cm and 2 degrees on each axis, three seeds | All converge, and none is reported |
| 5 cm and 5 degrees | 4, 12 and 7 are reported, against 4, 0 and 0 before |
| 20 cm and 10 degrees | 12 of 12 on each seed, against none |

**A wrong guess.** At 10 cm and 3 degrees I expected a broken picture, and wrote a test for it. The rigs converge instead: they agree with each other, and share an
offset of 5 to 9 cm. No comparison of rigs can see that.

**The rest of the kind.** A wrong unit or matrix often leaves no sample in the volume, so there is nothing to compare.

| Mistake | Found by |
|---|---|
| Millimeters for meters, a normalized focal length, a transposed, scaled or mirrored matrix | The capture API, which names the value |
| A possible pose that faces away from the stage, also on every rig or on the only one | The rig, if no raw sample has been in the volume. Checking after the removal of the background would alarm on every empty stage |
| A lens that is covered later | The encoder: the rig is `empty` while the others are not |

**Undistortion** kept the lens's size and focal length, so barrel distortion pushed the edges out of the image: 65 of 73 degrees remained. Fitting a shorter
focal length into the same size would lose resolution at the center, where the faces are. The image grows instead, by at most 1.9 times, since a lens of 120 degrees
would otherwise exceed the limit on samples. A stored background lacks the new edges, so it counts as `outdated`, which cuts the floor there.
