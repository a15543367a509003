# Real-time priority for the threads that a frame passes through

## Problem
On 32 cores, the arena's encoder took 32 ms for 90 ms of CPU time on 16 threads, while half of the machine was idle. Its threads waited for a CPU as long as they computed.
A temporary trace timed each task of each parallel step. In the step of the fine layers, the last of 11 tasks took 16 ms for 7 ms of CPU time. Waking the workers took the caller
1 to 2 ms, since they preempted it. So the fair scheduler put runnable threads on the same cores, and left them there. The kernel of these virtual machines has the boot parameter
`sched_vcpu_pack=15`, which may be why; no other kernel was measured.

## Options
The arena's first scene for 13 s with 600 viewers and no faults, at `cores_32` on an AMD EPYC (family 25); seed 1, one run each. Times are means in ms. The two groups are from
two machines, and the second was about 15% slower in CPU time.

| Change | Fusion | Base layer | Fine layers | Their tasks: wall time over CPU time | Rig to encoder, p99 | Peak age on broadband |
|---|---|---|---|---|---|---|
| None | 8.3 | 6.2 | 17.2 | 1.76 | 12 | About 271 |
| Each worker pinned to a core | 11.1 | 7.7 | 17.3 | 1.80 | 14 | |
| Pinned only while it sleeps | 10.8 | 6.1 | 17.3 | 1.82 | 13 | |
| That, and time slices of 0.2 ms for event loops | 9.8 | 7.1 | 17.1 | 1.86 | 27 | |
| That, and a standby encoder with the base layer only | 8.7 | 6.3 | 15.5 | 1.83 | 8 | |
| Workers spin for 0.3 ms, short slices, and no lower priority for fine layers | 7.2 | 4.4 | 14.5 | 1.64 | 6 | |
| *Second machine:* workers at nice -15 | 8.9 | 6.2 | 16.5 | 1.51 | 11 | 290 |
| `SCHED_RR` for the encoder's workers | 5.1 | 3.2 | 9.5 | 1.06 | **76** | 273 |
| **`SCHED_RR` for them and for all event loops** | 6.2 | 2.8 | 9.7 | 1.19 | 4 | 249 |
| That, [faster backbone pacing and spare parity](shorter-delay.md), and TCMalloc with 512 MiB touched | 5.1 | 1.9 | 8.5 | 1.08 | 3 | 227 |

The first guess, that workers are woken on each other's cores, was wrong: pinned workers were preempted just as long, by the other processes' threads. Only the real-time class moves
a preempted thread to an idle core at once. With real time for the workers alone, they delayed the rigs and relays instead, and the age did not fall.

## Design
Rigs, encoders and relays use `SCHED_RR`: priority 3 for event loops, 2 for fusion and the base layer, and 1 for fine layers. That could starve the machine, so it is conditional.

- A quarter of the process's cores, and at least six, were idle in the last 250 ms. Real time then only reorders work. A small or busy machine behaves as before.
- The permission expires after 500 ms unless the event loop renews it.
- The hypervisor stole under 2% of each such period in the last 3 s; see the last section.
- No cgroup has a CPU quota, which real-time threads would escape.
- Threads that they start do not inherit it.

An encoder that has its machine to itself has nothing to gain. The gain is for nodes that share one, as in `voxcast up` and in load tests.

**The load test changed with it.** Its network threads were at priority 1 and are now at 5. Decoders with several threads, which are timed by the wall clock, run at 4 on 16 cores or more, instead of nice -10. The
scenario gives such a decoder its own cores, and a real-time encoder would preempt it. That also removes some noise from band's decode times, so a part of band's gain is the harness's.

## Page faults
A cut from one performer to four caused 60,000 page faults in an encoder, and steps of 40 to 70 ms; the same cut a second time caused none. In the arena, the seconds around that cut were 43% of the bad ones outside LTE.
With up to 12 rigs and at least 16 cores, an encoder now touches 32 MiB for each rig at start-up.

A larger stage has a heap for each thread, which cannot be touched ahead. band's encoder, with TCMalloc preloaded and 1,280 MiB touched, had no page faults at its cuts, and the show had 98.6% good seconds (seed 2, one run).
[encoder-allocator](encoder-allocator.md) took that step. One shared glibc heap of 1 GiB had the same median times as separate heaps, but a longer tail, on a crowded host.

## Not known
Whether real time helps or harms on a crowded host. Five runs in which the virtual CPUs waited for 1 to 5% of the time had 60 to 91% good seconds, and all of them failed P3 or P5. They preceded the rule on stolen time, and no run of the old code was beside them.
Real-time threads wake more virtual CPUs than packed ones do, so they may wait for the host more often. So the nodes return to the fair scheduler there, whose behavior is known.
