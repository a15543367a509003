# Distant viewers

All figures are simulated, with `voxcast simulate FILE --coarse-content`.

## Problem

A viewer 130 ms from its relay displayed nothing, although its frames arrived 255 ms after capture. Round trips bound a clock's offset only
to half of the shortest one, and the display gate subtracts that bound from the 400 ms of P2. The one-way delay thus counted twice.

The bound is tight. A round trip of 320 ms may be 160 ms each way, or 20 ms of path and 300 ms of a download's queue on the downlink. The same
frame is then 225 or 375 ms old, and no timestamp tells the two apart.

## Options

| Option | Result |
|---|---|
| Keep the bound and remove the 50 ms of display margins | Not built. The example's bound alone is about 385 ms, and a margin of 10 ms has caused late frames before |
| Assume symmetry once the minimum round trip has been constant, within 3 ms, for a second | Distant viewers played. But `join_behind_standing_queue.toml` had **486 late frames**: a download in congestion avoidance holds its queue constant to a packet |
| The same, but the round trip must also stay constant under 2.3 Mbit/s of padding for 500 ms | One of 360 viewers on 30 seeds of that file still had late frames: its queue grew by only 2.7 ms |
| 2.9 Mbit/s, and five windows of 210 ms that agree within 3 ms | Of recorded probes, 212 of 1,435 on a long path failed, and 0 of 1,764 behind a queue succeeded. One other seed had 3 late frames |
| Only the last window must agree with the first two | 35 and 6; late frames on 4 of 40 seeds |
| Five of at most eight windows must agree | About 45 and 0. One later seed had 18 late frames |
| Six of at most nine | Chosen. The test is statistical, so a queue may still pass it |

A link with a standing queue has no idle time, so the padding should add 20 ms to the queue at 80 Mbit/s, and more on slower links. The test
may miss a queue on a link of over 200 Mbit/s, where 300 ms takes 7.5 MB of buffer. The assumption that remains is that a path without a queue
is asymmetric by at most 100 ms. The client uses it only as far as needed for 70 ms of slack, so near viewers keep the strict bound and never probe.

The cost is 1.6 s until the first frame of a distant viewer.

## Distant regions

A relay gave a subscription 350 ms beyond the round trip to be answered, and took the round trip as zero until the first answer. Beyond 175 ms
it reconnected forever. It now starts from the duration of the handshake. At 180, 200, 240 and 270 ms, good seconds were 100%, 98%, 89% and 37%.

## Datagram size

Datagrams of 1,200 bytes need an MTU of 1,228. They now have 1,172 bytes. Messages toward a viewer have 1,104, so that WebRTC's framing fits too;
one limit for both directions would not hold a join request with the longest ticket. Headers take 5.9% of a full packet instead of 5.5%.
Path MTU discovery was not built: fragments are cut once and shared by all viewers.

## Sound

Sound followed the picture's delay, which does not exist before the first frame and ends at 335 ms. It now takes its own delay whenever the
picture's would drop packets steadily. The test for that uses the earliest recent packet plus the relay's wait for a base layer, so that the burst
after a stall of the link does not separate sound from picture.

## Since

The probe and its assumption broke P2 and were removed: see [one-way-delay](bugs/one-way-delay.md).
