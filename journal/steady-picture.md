# A steady picture on busy Wi-Fi, with fewer rules

After [the byte budget](byte-budget.md) and [parity](parity.md), an arena's busy Wi-Fi viewers still had 40 quality switches a minute at
p95, against about 150 with the old controllers. All figures are simulated. Tuning used seeds 1-8 and 9001-9020, and 20 or 40 such viewers.

## Causes

A tracing build logged each frame at the sender, the playout buffer and the display. Of 3,167 switches of 160 viewers:

| Cause of the coarse frame | Share |
|---|---|
| Late or lost at its deadline | 43% |
| Cut because feedback was overdue | 20% |
| Cut for a predicted queue, or after one | 19% |
| Encoder failover; relay failover | 7%; 6% |
| A lower level | 2% |
| Decode time; a missing reference | 2%; 1% |

So the level, which we had suspected, hardly mattered. The worst viewers have 100 ms of slack. A jitter peak of 140 ms makes two
frames late, which can be hidden, but not when a dip in capacity has already queued 60 ms. The first 11 KB of a frame carry nearly all of
its geometry, so headroom is cheap.

## Changes

| Change | Switches without, with |
|---|---|
| Headroom in proportion to the jitter peak over the frame's lifetime | 22.3, 17.0 |
| Measured from the mean capacity | 20.0, 18.5 |
| Hide a coarse frame at its deadline without knowing its successor | 26.1, 22.1 |
| A third hidden frame a second | 22.0, 17.6 |
| Decode a whole frame up to 12 ms past its expiry | 25.0, 22.4 |
| Count only the retransmissions that fit after a jitter peak | 22.4, 17.8 |
| Key forms for 10 s after a loss | 18.7, 16.5 |
| Overdue feedback counts only beyond a usual loss burst | 23.0, 22.1 |
| Parity yields to a backlog, a job waits 2 ms for the rest of a burst, and the first form of three rows above (joint; the most distant viewers) | 48, 11 |

Rows come from different builds and 4 to 14 seeds, so a difference under 2 is noise.

Other faults that the traces showed:

- Under a strobe, each flash counted as a scene cut, because the test used the decode cost. With the point count, weak headsets fell from 16 to 11 switches.
- Behind a policer, one stretched train could set the capacity to 0.4 Mbit/s. It is now at least the delivered rate.
- Four viewers who failed over to a distant relay ramped up together: `redundant_trials_fill_link` failed P3 on 5 of 10 seeds. Six single
  numbers changed nothing. A resumed stream's ramp now slows with the square of its feedback's delay: 1 of 10.
- Two hidden frames could leave one on screen beyond 400 ms: 1.9% bad seconds in `distant_region`, now 0.4%.

## What failed

- A level from the lower envelope of the rate gave 14 switches, but latched onto noise: 3.5% bad seconds in `rate_drop_heavy`, against 0.3%.
- Parity that used all of the headroom queued as much as the detail that it replaced.
- Headroom and parity on a sparse scene, whose rungs are 6 dB apart, cost `distant_region` 10% of its seconds. They now never cost resolution.
- Full parity and key forms at 4 Mbit/s: 2.4% bad seconds in `shared_link_churn`, against 1.6% with less.
- A floor of 4-6 Mbit/s under a falling capacity saved one switch, and lengthened the freeze of four viewers on a link from 340 to 550-620 ms.
- Less time for repairs brought broadband's excess age from 157 to 129 ms, but cost the gate 0.3 points of bad seconds and 8% more switches.
- Sending detail into a download's queue once it is beyond the deadline, so that TCP halves its window, cut the longest freeze in
  `download_near_deadline` from 2.6 to 1.5 s, but not its failures (15 and 17 of 20).

## Ablation

Each of 897 gate runs removed a random 40% of the rules, and was paired with the same seed without removals. The table has each rule's
main effect. The 99% intervals are 0.30 points and 5%. A rule that matters on one link hides in such a mean, so the single files decided too.

| Removed | Bad seconds | Switches | Verdict |
|---|---|---|---|
| A target of at least 65% of the recent share | -0.12 | -2% | Deleted |
| Margin of 20% of a frame's lifetime | -0.03 | -2% | Deleted |
| Delay of a small rise in level | +0.12 | +1% | Deleted |
| Limit on the scale of a scene cut | -0.13 | -1% | Deleted |
| The sender's limit on one frame's decode time | -0.15 | 0 | Deleted; the viewer has its own |
| A separate queue for large repairs | 0.00 | -1% | Deleted |
| 100 ms for a repair before a trial | -0.06 | -1% | Deleted |
| Margin of 3% between two loads | -0.03 | +1% | Deleted |
| A faster fall than rise of the mean age | -0.06 | 0 | Deleted |
| Own values for the time of a cut; a demotion; a trial; a first round trip | -0.08; -0.21; -0.14; +0.04 | -3%; -2%; -4%; +3% | Merged with a related one |
| Repeating a sparse base layer | -0.01 | 0 | Kept: `empty_scene_base_layers_lost` fails P3 |
| A queue threshold that falls with the rate | -0.15 | 0 | Kept: `venues` 3% to 8% |
| Growth to twice the used rate | +0.13 | +3% | Kept: 3 points in two files |
| Delay of a trial on a saturated relay | +0.03 | +7% | Kept |
| No parity behind a queue; at heavy loss | -0.02; +0.11 | -2%; 0 | Kept, on the budget's definition of congestion |
| Least size of a loss sample | +0.16 | +1% | Kept, derived from the loss threshold |
| Least wait for detail; backoff of probes; longer gap for a saturated relay | +0.08; +0.12; +0.05 | +1%; +3%; -2% | Kept for real encoders and relays, whose CPU time is not simulated |

Twelve more numbers now follow from the frame interval or from a number with the same purpose. They were tested only together.

## Count

Over `src/delivery/sender`, `src/client/session` and `src/relay/viewers`, without comments and strings:

| | 6c8a6fd | Now | Ratio |
|---|---|---|---|
| Lines with `constexpr`, which include functions | 253 | 154 | 61% |
| Named numbers: `constexpr` variables whose initializer has a literal | 246 | 147 | 60% |
| Of these, indices, sizes of formats, and limits on memory or abuse | 21 | 21 | |
| Unnamed literals, except 0, 1, unit conversions, formulas and half a round trip | 23 | 22 | |
| Tuning numbers, named or not | 248 | 148 | 60% |

The third and fourth rows are model-labelled. Counting every literal but 0 and 1 gives 308 and 208, or 68%. The receiver, which is outside
the count, has five numbers for hiding frames.

## Seeds that fail

| Seed or file | State | Would a sender that knows the future pass? |
|---|---|---|
| Generated 2401, 8162 | Pass. A refusal overtook another relay's admission, and the viewer gave up its seat | |
| Generated 8275, 8317 | Fail P3 and P5. Every encoder is limited to a part of its recent CPU use, the idle ones too, and then the busy ones fail | No: the base layer alone fails too |
| Generated 1100 | Fails P5 and P3, with relays short of egress and CPU | No: the base layer alone had 10 fps |
| Generated 5379 | Counts evictions. In the trace, a full relay refuses a trial while every relay is cut off for 3 s; the viewer keeps its admitted session | No sender has frames then |
| `download_near_deadline` | Fails about two runs in three | More often: the base layer alone fails 1 of 8 |
| `sold_out_last_relay` | Its own seed recovers in 2,061 ms, so the file is now in `scenarios/marginal`. 23 other seeds pass | Not determined |

## Result

Old and new controllers ran on the same codec and encoder, on unseen seeds from 30001. The old sender, playout, failover and overload control were restored,
with a level search and forms for the version 2 ladder; without these, 18% of their seconds lacked detail. The new side lacks only the slower ramp of a resumed stream.

| | Old | New |
|---|---|---|
| Arena at `cores_8`, busy Wi-Fi, 10 seeds: switches | 139 | 11.2 |
| Its geometry error; luma; frame rate | 3.45 mm; 32.27 dB; 29.93 | 3.56 mm; 31.94 dB; 29.83 |
| Gate, 89 files on 7 seeds: failed runs of 617 | 33 | 16 |
| Files beyond their 99% interval, better and worse: failures | | 2 and 0 |
| Bad seconds | | 17 and 3 |
| Switches | | 34 and 5 |

The intervals use 12 seeds of the old side. More bad seconds remain in `relay_returns_before_link_stall` (21.0% to 24.2%, though its failures fell from 3 of 12 to none), and the promise
scenarios `distant_region` (5.1% to 6.0%) and `encoder_sequence` (9.6% to 10.3%). They are not traced. More seeds would probably add
`generated_12` and `shared_link_churn`. Half of the 16 failures are those that the slower ramp addresses. Four are `probes_on_starved_relays`, which the old side always passed.

One run of the arena at `cores_32` on real processes (seed 30001) failed P3 with 2,417 ms and P5 with 8 fps, and had 65% good seconds. Its encoders
completed only 33% of the frames, on a virtual machine whose host had been overloaded earlier, so it neither confirms nor refutes these figures.

## Switches in a band's show
`band.toml` had 52 to 71 switches a minute at p95 on real processes. A trace joined each switch to the slice with the most error, and to the frame's history. For each
viewer in 36 s, the worse frame of a switch was:

| | Real, glibc | Real, [TCMalloc](encoder-allocator.md), seeds 1 and 2 | Simulated |
|---|---|---|---|
| Incomplete at its deadline | 8.3 | 8.4, 3.7 | 1.4 |
| Sent as a base layer or trunk | 9.6 | 3.4, 3.3 | 2.0 |
| Encoded with fewer layers | 3.0 | 1.1, 0.2 | 1.7 |
| Cut by the viewer's decoder, or upsampled less | 1.7 | 0.8, 0.5 | 0.1 |
| Another choice of the selector | 1.0 | 0.9, 0.8 | 0.6 |
| The same level of that slice | 1.7 | 0.3, 0.3 | 0.0 |

So the selector is not the cause. The last row is an upper bound on the error of scoring a frame by a neighbor's measurement, which I had suspected. Measuring
every frame of a shorter run changed 21.7 switches a viewer to 21.4, at 2.4 s of CPU time a frame.

Beyond the encoder's faults, the worst viewers are on the `floor` link, whose jitter reaches 100 ms. Their margin was 25 ms at the median miss, far below its limit: a quantile of 3%
needs half a minute of samples, and a missed frame's lateness is never observed. Simulated, seed 1. Band has 100 viewers, 70 of them on that link; the arena has 120.

| | Band: switches at p95; a viewer | Arena: a viewer | Its peak age: broadband; busy Wi-Fi, ms |
|---|---|---|---|
| Before | 27; 7.0 | 4.4 | 216; 307 |
| **A frame that the relay cut waits for its successor**, up to 49 ms beyond its playout time | 27; 6.0 | 3.9 | 217; 305 |
| That, and a third hidden frame a second | 26; 6.0 | | |
| That wait, and hiding from 3 times the blur instead of 6 | 25; 6.5 | | |
| **That wait, and a margin for 3 times the median peak** | 16; 4.2 | 3.4 | 217; 320 |
| All of them, with 3.5 times for the band | 13; 3.9 | 3.3 | 217; 321 |

The two in bold were kept, with two limits that unit tests required. The wait ends at the playout time, since a lasting loss of detail must not delay a frame, and the predicted peak is at most 110 ms.
A median peak is 7 ms on broadband and 31 on `floor`, so the factor leaves steady links alone.

On [stalled encoders](encoder-overload.md#stalls-and-the-frames-behind-a-backlog), most lone coarse frames are displayed because two were already hidden in that second. A third lowered the switches by 0 to 10% at p95,
and cost up to 1.3 points of good seconds (six simulated runs). A missing tile usually lasts for up to four frames, so under half of those runs are lone frames.

Considered and not built:

- **Holding a coarse level while detail comes and goes.** It turns seconds with a few coarse frames, which are good, into seconds without detail.
- **Returning to full detail in steps under 3 dB.** It would halve the count without removing a flash, and lengthen each.
- **Hiding every coarse frame.** Three in a row are a freeze. Each failover without a full standby has three, and so costs two switches.
