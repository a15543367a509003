# A relay that takes over all viewers

## Problem

Three of four relays stop, and one core must serve 2,000 viewers. Recovery took 2,580 ms on a quiet machine and over 4.5 s on a slower one, against 1,100 in the simulator.
[The governor](shedding-by-lag.md) had gained two rules for hellos, and one failure of 3.3 s was untraced. The suspect was the client's `base_only_dead_timeout`. It was innocent.

## Four causes

Each showed only in a trace of real processes, on ten or twelve cores of a machine with other work.

| Cause | Evidence | Change |
|---|---|---|
| **The load test dropped timers.** libfaketime shifts absolute `timerfd` times even on the monotonic clock. Asio sets an expired timer to 1 ns, which then failed with `EINVAL` on each node whose wall clock was ahead | In five traced runs, the survivor slept in `epoll_wait` for 500 ms right after the fault. Its timer had 8.4 s left. A program of ten lines reproduces it | The program defines `timerfd_settime` itself. Every load test since [the time service](time-service.md) had this fault; it shows most on a relay that polls its socket |
| **A stall excused all later lag** of the same busy period. A relay drops old work, so it is current again at once, while the governor still subtracted 500 ms | The lag was negative for 1.7 s at 100% utilization, and nothing was shed | A stall that has been made up for ends the period |
| **The polled socket slept** up to 4 ms after a read that had ended at its time limit | 7 MB waited in the socket, about a second, while the thread was half idle. 28,000 datagrams were dropped | It polls again at once |
| **One pass of base layers** over all streams took most of a frame interval. Input and urgent handshakes got about 1 ms between two passes | Read from the code, after the full socket had outlasted the last change | Batches of 48 |

I first took the 500 ms for a pause of the machine, and changed the governor for it. Only the same length in the next runs gave it away.

## One rule in place of two

A saturated relay skips detail and handshakes to stay current, so its lag understates the excess. The rules for hellos had guessed the excess from its usual causes. The governor now measures it: CPU time
against the capture time that the thread has advanced. A thread that catches up after a stall advances faster than it computes, and an overloaded one does not.

| Layers shed after each 60 ms of such work | Result |
|---|---|
| One more | Base-only after 0.7 s; recovery of 886 ms in a join storm, against 389 with the old rules (one real run each) |
| 1, 3, 6, 10 | A load of 1.1 lost three layers |
| **1, 2, 4, 7, 11** | 247 and 427 ms |

The tests' old bounds hold again: two saturated frames shed one layer, and the backlog stays under a frame. The cost is that these layers return one by one. After a short overload of twice the capacity that takes up to 12 frames instead of 4.
It took 26 while each step also tripled the interval between returns.

## Result

`last_loaded_relay.toml`, recovery in ms. The changes were not measured one by one on a quiet machine.

| | Quiet 32-core VM (AMD EPYC, family 25) | Ten or twelve cores of a machine at a load of 25 to 90 | Simulated |
|---|---|---|---|
| The old rules | 780, 958 | 1,066 | |
| The new rule | 1,150 | 2,680; 3,866; 3,070 | 1,260 |
| And the timers | | 1,437; 2,517; 1,654; 3,988; over 4,500; 2,338 | |
| And the socket and the batches | 1,087; 1,100; 948; 1,108 | 2,984; 2,628; 1,471 | 1,122 |

The first row shows that the failure did not occur on that VM at all, and that the new rule costs about 200 ms there. On the loaded machine, a frame's send took about twice as long, and the relay also waited for its core.
That is 4,000 viewers' work, and is still not recovered in time. Neither are 2,600 viewers on the quiet VM: 2,521 ms.

What stands in the way is the offered input. A profile of such a takeover has 32% in handshakes, 24% in reading, and 20% in the kernel's sends, while 21,000 datagrams a second overflow the socket. Each waiting viewer repeats a
request every 25 ms and a hello every 50 ms. A faster backoff after the first 250 ms is the next step; it changes the timing of every failover.

## Not built

A browser's TLS handshake still has no priority. A TURN request is the only datagram in which a page can put a proof without knowing the relay's IP address. The relay would have to answer it with a challenge, and promote that address's queued steps.
