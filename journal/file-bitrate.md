# Meeting a bitrate in files

Rungs are 1.3 to 2.7 times apart, and a file has only one to three slices, so choosing units as a relay does would leave up to half the budget
unused. Alternating rungs costs a key form at each change. The encoder therefore bisects the rung and then one offset of all color steps, for a
whole keyframe interval. Files of loot use 95-99% of the budget.

Bisecting on whole intervals took about ten passes. It now extrapolates from three frames, encodes the interval at the result, scales the estimates by
the actual size and repeats until it chooses a known point. On two sequences at 0.7, 2 and 4 Mbit/s, CPU time fell from 3.1-8.1 s to 1.3-2.9 s, which is
1.4 to 4 times that of an encode without a limit. Five of the six files kept their size, and one is 1.3% smaller.

A rung is preferred to the one below it with steps up to 26% coarser. That was wrong for Kinect clouds, whose predicted geometry limits luma to
31.6 dB at any rate: at 7.5 Mbit/s, exact geometry gives 36.3 dB. On loot the rung below reaches 39 dB, so the wider range applies only above
1.3 bits of geometry a voxel. Measuring each candidate's distortion would decide better, at the cost of a decode and a neighbor search for each.

With one offset for all channels, that file had 39.2 dB of chroma, less than the rung below it and than version 1. Luma now coarsens first, which gives
34.0 dB of luma and 41.2 of chroma.
