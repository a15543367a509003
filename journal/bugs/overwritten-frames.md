# At 90 or 120 fps, a native viewer overwrote each frame before it was due

LIVE-3 and CLIENT-10, found by independent testers (models) of the live path and of the clients.

**Symptom.** After one slow decode, a viewer displayed nothing for up to 4 s, in state `playing`. This broke P5.

**Cause.** After an overrun, frames are decoded up to 70 ms early, which is over eight frames at 120 fps. `DisplayGate` holds 12 frames,
but `FrameExchange` had 6 buffers, and reused that of the oldest undisplayed frame: the next one due.

**Fix.** The buffer count derives from `DisplayGate::capacity`, and is 15.

**Cost.** Buffers are allocated on first use. A viewer whose renderer skips frames comes to hold 15 decoded frames instead of 6. The memory was not measured.

**Test.** `FrameExchangeTest.FramesDecodedEarlyAt120FpsKeepTheirBuffersUntilPlayout` displays 0 of 55 frames without the fix.
The testers' `live_3_overwritten_frames.py` (longest gap 0.07 s) and `frame_buffer_reuse.py` pass.
