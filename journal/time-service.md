# Distant viewers: a second bound from the servers' time service

**Problem.** [The capture bound](bug-one-way-delay.md) charged the whole way back to the stage. Viewers of a relay 140 to 240 ms away were admitted,
received frames in time, and displayed nothing (DISTANCE-1). Nearer ones lost the time that repairs and detail need.
That entry's "no fix for distance" holds only for round trips: servers have a second time source.

**Design.** [The protocol page](../docs/protocol.md#time-service) has the steps and the argument for P2. Choices:

| Option | Result |
|---|---|
| Trust each server's stated error | Rejected: one wrong clock breaks P2 |
| Confirm a clock if a peer agrees within a tolerance, then use its own range | Rejected: a clock that is wrong by less than the tolerance passes, so the tolerance must be added to every bound |
| **The union of two claims that overlap, intersected over all pairs** | No tolerance. A node with a wrong clock gets its bound from two peers |
| The second-highest lower and second-lowest upper bound of all claims | Equal with one wrong clock, but two that are wrong by different amounts break it |
| A UTC capture time in each frame | Rejected: 14 more bytes in each base layer, and a second bound in every class that handles frames |
| **Narrow each hop's range** | Frames and `EncoderOffsetTable` are unchanged, and the rigs' hop gains too. A region's root without a time service costs its subtree the gain |

Three cases were found only while writing the argument down:

- Two relays on one machine would confirm one clock. Claims therefore carry a hash of the kernel's `boot_id`.
- The same step on every relay of a region makes all agree. The monotonic clock shows the step, so a node keeps its earlier reading.
- systemd-timesyncd clears `STA_UNSYNC` and sets `maxerror` to 0 whatever its server's distance. It is recognized by `STA_PLL` with an `esterror` of 0.

The kernel's path is tested only with constructed `timex` values: no machine with a running time service was available. Every run below uses the setting.

**Refusal.** A relay without viewers has no frames, and a viewer that it admitted first and refused later would be evicted. So the provable age travels in the
answers to subscription requests, which idle links send too, and the viewer states its round trip in its request. A slow handshake overstates that; the refusal
then gives a true sample, and the viewer asks again without reporting anything. Before a stage has frames, the encoder first stated 0, and on 2 of 6 fresh seeds
of `viewers_far_from_relays` a viewer that joined in the first second was admitted to a black screen. It now states 50 ms: a refused viewer retries, but an admission is final.
