# The RealSense driver

**Problem.** A venue had to write its own driver, with synchronization, timestamps and reconnection. No physical camera was available, so everything below was tried on
librealsense 2.56.5's software device and on .bag files that it recorded.

## A program, not a module

Debian has no librealsense, so the driver is optional. I first wrote it as a module for `dlopen()`. But conda-forge's library needs `CXXABI_1.3.15`, which Debian 12's C++ library
lacks, and `voxcast` has loaded that one already. `voxcast rig` now executes `voxcast-realsense`, whose run path leads to the newer library.

librealsense exports an old xxHash, with the symbol names of the system's. With the system's library first in the link order, its LZ4 code crashed on a .bag file.

## Timestamps

| Source | Fault |
|---|---|
| The arrival time | USB's jitter, and it is late by the readout and the transfer |
| The library's global time | It is reported to jump at each wrap of the camera's 32-bit clock, every 71 minutes |
| The camera's clock, with the offset of the frames that arrive soonest | Steady, but late by the shortest transfer, so frames would seem younger than they are |

`ExposureClock` uses the third, and subtracts the median of the delays that the second implies over 30 s. With 3 ms of mean jitter and 80 ppm of drift, its error stays under 1 ms.
It stays under 1.5 ms while the global time is wrong for 10 s.

The library's pipeline and synchronizer hold a depth frame until its colors arrive, which hides the arrival time. The driver takes each sensor's frames directly, and pairs them itself.

## Lenses

A wrong guess: I expected the "inverse Brown-Conrady" model of the color cameras to need inverting. The library projects with it in OpenCV's direction, and a test compares every
aligned pixel with the library's own projection.

## Not tested

A context does not list its software devices, so the enumeration of real ones has never returned a camera. The reset of a camera that sends nothing, a D405's single sensor, and the
effect of the sync modes need hardware too.
