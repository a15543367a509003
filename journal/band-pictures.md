# A real face in a band, before and after

Scores say that faces improved. These are the pictures behind that, as judged by a model.

**Content.** Six copies of frame 1 of 8i's *loot*, from the public repository cwi-dis/cwipc_test, each swayed by a shear and sampled at 4 mm:
1.06 million voxels, looped as a PLY recording. It has no sensor noise and no change of shape. 8i's terms allow no copy in the project, so the pictures are not stored.

**Method.** `voxcast up` and `voxcast-player` in Chromium, 800 x 800 pixels for 40 degrees, 1.1 m from the nearest face. The machine was shared, so the stage had 10 frames a second,
with a third of each rate and of the base layer's cap. Rates below are multiplied by three. That leaves the decoder three times its usual time.

| Limit | `56fe1517` | With a rung for each slice |
|---|---|---|
| None | 43.9 Mbit/s. Soft; decoding limits the points | 45.5 Mbit/s. Sharp eyes and lips, and the shirt's pattern |
| 10 Mbit/s | 8.5. Blotches on the nose and the mouth | 8.9. The face looks as without a limit |
| 5 Mbit/s | 4.3. The eyes are smudges, and there is no mouth | 4.4. The face looks as without a limit; the shirt is smoother |
| 150,000 points | A block with two spots | The face looks as without a limit |
| Facing away | Decodes 1,042,000 points | Decodes 101,000 |
| Directly after turning back, at 10 Mbit/s | As at 5 Mbit/s | Whole, with a stepped outline and a recognizable face |
| 300 ms later | Unchanged | Sharp |

No picture shows a seam or a hole.

Two earlier runs, at a load of 80 on 32 cores, had mostly five of nine layers and soft faces at every limit, and single frames with only the base layer. I first suspected the
page's pose and then the error model. Neither was at fault: at half that load the same page got nine layers. The encoder had probably shed them, which those runs did not record.
