# Poses from a marker board

**Problem.** `stage calibrate` corrects poses that are within 5 cm and 2 degrees. For the first poses, a venue needed a vendor's tool, a pose file in each driver, and its own
way to find the floor. The target: 12 and 32 cameras at unknown poses, within 2 mm and 0.1 degrees, in under a minute.

## Design

| Question | Choice | Why |
|---|---|---|
| What is observed | The center of each marker, as a direction and a depth | Blur and exposure move corners, but not the center. The points are free, so a bent board does no harm |
| The scale | The cameras' mean depth scale | Fusion needs poses that agree with the depths. A print's size is unknown to a few percent, and would have to be measured to 0.05% |
| The family | 16h5, without error correction | Its cells are a quarter larger than those of 36h11 on the same paper. The checks of pattern, flatness and shape remove its false positives |
| Simultaneity | Each rig interpolates between the two images around every 200 ms | It needs no genlock. A time offset for each camera is solved for too, since 1 ms is up to 0.8 mm |
| The floor | The depths around the board at rest | A board of 1 m cannot give a plane to 2 mm at 4 m, and it has a thickness |
| Where it is solved | In the operator's command | Rigs send six points five times a second. No encoder needs uncropped images |
| When it ends | When the covariance puts three standard deviations within the target | A fixed time is too short for a camera in a corner |

## What each step gained

The largest error of any camera, in stage coordinates, on rendered images with seed 1:

| Detector | 12 cameras | 32 cameras |
|---|---|---|
| AprilTag's centers | 2.83 mm after 24 s | 3.81 mm after 48 s |
| The marker's blurred pattern aligned to all of its pixels | 0.35 mm after 16 s | 0.37 mm after 32 s |

Over eight seeds, the second row ranges from 0.28 to 0.56 mm, and from 0.32 to 0.49 mm.

AprilTag fits lines to thresholded edges, and its residual was 0.05 to 0.08 px, against 0.01 to 0.02 px after the alignment. Carrying the board averages that error out. But the board
at rest repeats it in every image, and that board alone gives the direction of the audience.

The same limit remains with colors that are point samples of an infinitely sharp print, 6 mm of depth noise, no depth on black and 5% of false markers. Eight cameras then end within 0.7 to
3.7 mm over eight seeds, and four of those exceed 2 mm. The distances between the cameras stay within 2 mm, except for 2.6 mm with seed 8, so it is mostly a turn of the whole stage by up to 0.06 degrees,
which is less than anyone can lay a board to.

**A wrong guess.** I took a board for lying on the floor if most samples around it were near its plane. A board held 18 cm high at 11 degrees passed, since its plane cuts the floor.
The fitted floor must now also be parallel to it.

The renderer has an ideal lens. A real lens's calibration error will dominate all of these figures.
