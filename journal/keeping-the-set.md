# Keeping the set in the picture

**Problem.** `stage calibrate --empty` made everything that the cameras saw background, so the drum kit vanished without a word.

**Options.** A set that viewers download once needs a new asset in every client and in the archive, and cannot move or be lit. Since [surface at rest](repeated-cells.md) now costs almost nothing to
stream, the set stays live content. A height threshold cannot separate it from the floor: the capture precedes the calibration, and 2 degrees of pose error lift the floor by 14 cm at 4 m.

**Chosen.** Each camera fits a floor plane by RANSAC, and counts samples below a candidate against it, so that a large, low riser is no floor. In the pixels of a kept object, the background's depth becomes that
of the fitted floor. If the object leaves, the floor behind it therefore stays hidden. The stored format is unchanged. Tests cover pose errors of 5 cm and 2 degrees.

**The default still removes everything,** as 0.2.0 documents, since walls and tripods also stand in the volume. The command lists what it removed, and the runbook uses `--keep-set`.
