# Overlapping the encoder's work with the images' arrival

## Problem
Fusion and encoding took 45 ms of band's frames, for 160 ms of CPU time, and 1% of the rig images took over 40 ms to arrive.

## Fusion
| Change | Why |
|---|---|
| Each image is binned on arrival | Binning is 21% of fusion's CPU time, and a frame's images arrive over 20 ms. `EarlyBinner` finds the result by the image's content, so frame matching knows nothing of it |
| The voxels of a frame reuse their memory | `resize()` cleared 16 MB on one thread |
| 16 threads by default, not 8 | Half of the cores were idle |

Workers that spin between the parallel steps were rejected by calculation: 200 µs at eight steps is 15% more CPU time with 16 threads.

## The stalls in TCP
Their length, 40 ms or a multiple, is Linux's delayed acknowledgment. An encoder also sends on each rig's connection, which makes the kernel delay its acknowledgments. That stalls a sender whose
congestion window is a few packets, as BBR's is while it probes the round trip. [Reno had no stalls](encoder-scaling.md).

A program with eight such flows hardly reproduces them: on a quiet machine, one of six runs with BBR had 40 of 5,600 images over 30 ms, and no run with CUBIC, `TCP_QUICKACK`, a larger receive buffer or a single write had any.
The encoder now sets `TCP_QUICKACK` after each write, as does the load test's proxy. Forcing CUBIC was rejected, since a venue with a lossy uplink may have chosen BBR.
