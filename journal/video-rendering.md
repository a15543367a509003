# Rendering a 2D video

**Problem.** A venue wanted a stream and highlight clips, and had to write its own renderer on the C API. The floor was a solo act at 1080p in real time on 8 cores, and the goal twice that.

## Design

- **One rasterizer.** `watch --png` already drew points in two passes: the nearest surface, then a weighted mean of its points. That code now works in squares of 64 pixels on any
  number of threads, and both commands use it.
- **ffmpeg as a child process,** not as libraries. Only `render` then needs it, and an encoder's crash is an error message.
- **The archive goes through the exporter,** so off-air time, gaps and supplements have one implementation.
- **One thread writes both pipes.** ffmpeg would wait on one pipe to analyze it while that thread is blocked on the other, so the analysis is off. The tests then caught that it falls back
  to 25 fps, whatever the input's option says; the output's rate is explicit.
- **Live frames wait for up to one and a half intervals.** With the newest frame at each tick, a stage whose frames fall due near the ticks would have them repeated and skipped in turn.

## Where the time goes

20 s from the archive, about 104,000 points, on 8 cores of a machine with a load of 50 to 67. The first row had another part of the demo's loop.

| Step | Following the performer | From 1.2 m |
|---|---|---|
| RGB through the pipe, converted by ffmpeg, and drawing and writing in turn | 11.8 to 12.6 s | 17.4 s |
| YUV converted on all threads, and written during the next drawing | 9.4 to 10.4 s | 14.5 to 15.6 s |
| Hidden points skipped by blocks of 8 x 8 pixels | 9.8 to 10.2 s | 13.3 s |

The two changes of the second row were not measured apart. The third gains nothing on the wide view. Before it, the near view's CPU time was 36% splats, 35% x264, 6% floor, 6% kernel and 5% conversion.

The wide view takes 50 s of CPU, so 8 cores could do it in 6.3 s. x264's `superfast` preset would save more, at a higher bitrate for the same picture; it was not tried.
