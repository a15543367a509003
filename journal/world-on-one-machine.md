# `world.toml`: distant viewers, and one machine

## Where the time goes

`cores_32`, seed 1, real processes on a quiet VM of 32 cores (AMD EPYC, family 25), at `7e0a01a5`. Mean and p99 in ms. The simulator has the same relays on cores of their own, and stands for the limit.

| | Simulated | Real | Real, without the events |
|---|---|---|---|
| Rig to encoder | 1, 0 | 5, 34 | 10, 65 |
| Fusion and encoding | 9 | 34 | 49 |
| Of that, the further layers | 7, 8 | 18, 50 | 27, 114 |
| Relay, to the last byte | 5, 36 | 14, 100 | 11, 88 |
| Cores: encoders; relays; load generator | | 5.3; 5.1; 9.8 | 5.4; 6.3; 10.7 |
| Cores of waiting for a CPU: encoders; relays | | 6.8; 4.4 | 9.0; 5.9 |
| Good seconds, %: all; 140 ms away | 98; 96 | 60; 26 | 67; 19 |

The last run had unpinned relays. Until the cut at 18 s, both real runs have at least 96% good seconds outside the fault. The scene then needs about 28 of the 32 cores, and would need about 33 at full detail.
**The machine is the limit.** A viewer 140 ms away has about 30 ms to spare, which each wait of the encoder or the relay exceeds. Its bad seconds are about equally late frames and too little detail.

Both large profiles are flat. A relay takes 0.085 cores, mostly for 700 wakeups a second, and 2.2 ms a second for a viewer at 15 Mbit/s: 42% in the kernel and 11% in AES-GCM. No function of ours has over 2%.
The load generator takes 3.4 ms for that viewer, of which the client has a third. I estimated a gain of 15 to 25% from many small changes, too little, and made none.

## Placing the load generator

Its real-time threads preempt the nodes on every core. Good seconds in %, one run each:

| Placement | 15 s of the heavy scene, without events | The whole file |
|---|---|---|
| Shared, with pinned relays (kept) | 55, on a host with 2% steal | 60 |
| The same with 16 viewer threads instead of 24; with 12 | 61; invalid | With 12: 57 |
| Relays not pinned | | 55 |
| Relays on 11 cores, and everything else on 21 | | 48 |
| The encoders on 8 cores of their own | 71 | |
| The load generator on 15 cores, and the nodes on 17 | **79** | |
| Half each (commit `5e6b2fa7`) | | 50, 56, 51 on three seeds; 48 without events |

I chose the last from the short runs, and that was wrong. The encoder's phases did fall to 11 ms, but the real decoders then waited behind the viewer threads, and every viewer draws its decode times from them. In the last scene the
nodes' half lacked CPU too. Those runs also had [real-time priority](real-time-priority.md), so they do not separate the two. The division was removed, and the file was not run again without it.

## Why P5 failed

The lowest frame rates were not those of the distant regions' own relays. They belonged to viewers on a relay of **another** region, whose frames arrived around the deadline.

| How the viewer got there | Change |
|---|---|
| Load. A base-only relay costs as much as a detour of 1.2 s, and the few frames in time kept the viewer from counting as stalled | A detour that leaves under 80 ms ranks last |
| Its first contacts were dead. It then tried the other regions one relay at a time, and waited 2.3 s for each dead one | It tries all unmeasured regions at once, and another relay of each every 250 ms |
| The same, but the relay refused it as too far. It then asked relays at random | The same search |
| Its own region's relays refused a standby's handshake. This one is inferred, not traced | In a stall, that handshake is urgent |

After the first change alone, three real seeds had 12, 4.5 and 0.5 frames a second, and 150,000 simulated viewers had 26 with 6 to 15, and one that was never admitted. For the others there is only `joins_in_other_regions.toml`:
1, 5 and 4 of 400 viewers were not admitted within 5 s, and now all are. No small scenario reproduced the low frame rates, so **P5 is not shown to hold at either size.**

## The most contacted relays

In the first 20 s of `full`, they admitted up to 2,270 viewers during the light scene, against a mean of 560, and had 68 to 83% good seconds. A relay now redirects from 40% of its CPU capacity on. That costs a second
handshake, so it needs three relays in the region. Those 20 s had 91.9% good seconds before; [the whole run](full-size-runs.md) afterwards had 98.5%, with costs that are 1.3 times higher. The change was not measured alone.

## The cost of the simulation

A viewer takes 0.14 core-seconds and 0.22 MB for the 50 s, at about 2 µs a packet, again with a flat profile. That predicted six core-hours and 35 to 50 GB for `full`, which fits one machine, so the simulator was not changed.

## A cap on the viewers' rates while the machine is saturated

A trace of every frame showed where a viewer 140 ms away lost its 400 ms: in the encoder, and not on its way. The table is for the heavy scenes of `world.toml` without events, shortened to 24 s, at `cores_32` with real processes. It has
ages in ms, as p50, p90 and p99. The first two columns are from one VM whose CPUs waited 2 to 4% of the time for their host, and the third from a quiet one, with the whole 50 s.

| Age when | Before | Before, with real-time priority forced on (an invalid run) | With the cap |
|---|---|---|---|
| The images are matched | 96, 144, 204 | 92, 97, 113 | 90, 91, 92 |
| The base layer is published | 108, 189, 248 | 102, 122, 146 | 97, 99, 100 |
| The last layer is published | 207, 251, 294 | 189, 255, 288 | 106, 108, 113 |
| It reaches the distant relay | 358, 410, 510 | 332, 401, 432 | 250, 253, 264 |
| The viewer has its base layer | 275, 331, 356 | 266, 286, 309 | 259, 271, 290 |
| It has decoded the frame; 362 is the limit | 335, 348, 360 | 326, 344, 356 | 305, 323, 339 |
| Frames that were encoded with the base layer alone, % | 64 | 64 | 0 |
| Good seconds, %: all; 140 ms away | 62; 38 | 24; 22 | 99.8; 99.1 |

No order of priorities helps a machine that lacks CPU, and the wrong process yielded. Each relay used under a third of its core, so none shed anything. The encoder saw its delay and dropped every fine layer, which costs all viewers 8 dB.

| Option | Result |
|---|---|
| Real-time priority whatever the idle time | Worse; see the table |
| That, and a standby encoder with the base layer only | 26; 25%, also invalid. It frees 2 cores |
| Smaller frames only for distant viewers | Not built: it saves about 10 ms of a delay of 100 |
| **Relays cap every viewer's rate** (`MachineGovernor`) | Chosen. Half of the machine's work follows the viewers' rates, and the picture hardly does |
| A cap from 27% idle, down to 5 Mbit/s, with a tick of 2 ms in the load generator | 97.4; 92.8% on the shortened file, whose one cut weighs twice as much. No gain |

Simulated, the median quality deficit is 0, 0.5, 1.1 and 1.8 dB without a cap (13 Mbit/s), and with caps of 10, 7 and 5 Mbit/s. A good second allows 3.

The cap needs three conditions, so that it stays off elsewhere. Under 20% of the machine is idle: the arena and band leave 35% or more. The relay uses 12% of a core, so it has something to free. And it waits for a CPU for 5% of the time, which
neither a machine of its own nor a stall by the hypervisor causes.

The two VMs differ, and the encoder got another allocator between those runs. On a third, quiet VM, a later build with the cap turned off had 75 and 47% on the shortened file (seed 12). One build with and without the cap, on 16 cores of a busy machine with 1,000 viewers and 11 relays, had 98% against 21% good seconds 110 ms away in the heavy scenes. The encoder completed 100%
against 72% of its frames.

**Cost.** The capped viewers received 7 Mbit/s instead of 13 or more, and lost 0.7 to 0.9 dB against the best that their links allow. The cap is one rate for all, chosen on a stage of 400,000 points. A much larger stage on a saturated machine would lose more; that was not measured.

**Brief peaks.** In one of three quiet runs of `band.toml`, about 27 viewers lacked detail from 24 to 33 s, mostly in the front row, while the encoder kept its full effort. That is 3% of the show's seconds. It fits one
saturated sample on one relay, whose cap then needs 10 s to rise from 12 to 40 Mbit/s; the cap itself was not logged. A cap now ends within 1.5 s if at most two samples caused it, after 10 s without any.
Only a unit test covers that: neither show was run again on 32 cores with it.

**A fault that remains.** Time that the hypervisor steals counts as not idle, and one sample of 250 ms sets the cap. In one arena run with 18 s of steal, the encoder shed layers at 108 s, and the relays then had a cap of 7 Mbit/s. The next four seconds had about 140 bad
viewer-seconds, 0.2 points of that run; weak headsets need 40 Mbit/s. Stolen time should leave the denominator, and a cap should need two saturated samples.
