# A slewed clock broke P2 (SLEW-1)

**Symptom.** While chrony slewed a relay's clock at its default limit of 83,333 ppm, frames were displayed [589 ms old](../review-first-changes.md).
A slew changes the rate of `CLOCK_BOOTTIME` too, and every bound of P2 assumes that two clocks' rates are within 500 ppm.

| Option | Result |
|---|---|
| Tell operators to set `maxslewrate` | The first response. It leaves the default wrong |
| Assume more drift in the bounds | Rejected: 10% of the 250 ms between two round trips is 25 ms on each hop |
| `CLOCK_MONOTONIC_RAW` plus the time asleep | Rejected: the timebase runs on this clock, and would leave UTC by the oscillator's error, 1.7 s a day at 20 ppm. Recordings are selected by date |
| **`CLOCK_BOOTTIME`, limited to 150 ppm from that raw clock** | Chosen. It equals `CLOCK_BOOTTIME` under an ordinary frequency correction, and catches up after a fast slew |

`SlewLimiter` keeps two lines through the last result, with the lowest and the highest allowed slope. Each only ever tightens, so two independent atomics
suffice, and a real-time thread never waits. A reading takes three calls of `clock_gettime` instead of one.

The C API documents `CLOCK_BOOTTIME`, and programs read that clock themselves. It therefore stays, and the library converts. A capture time lies up to 90 ms in the
past, where the current offset would be wrong by 7 ms during a slew. `CaptureTimeConverter` takes the offsets of the calls before and after the capture, and errs
only toward an older frame, by under 3 ms.

**Test.** `ClockSlewTest` slewed the relay's monotonic clock directly. It now passes the slewed time through `SlewLimiter`, as `get_monotonic_time()` does, and meets the same
limit. No test slews a real kernel's clock. A browser has no raw clock, so its own system's slew remains an assumption.
