# How many encoders a search starts, and whom they signal

## Problem

On 60 crowded machines, 25 encoders began to run the one stage, each reading all rigs. A subscriber without frames cannot tell a late venue from
encoders that are cut off from the rigs. So from 0.4 s after the last frame it asked one more encoder every 25 ms. The simulator shows the same after any gap at the
rigs. Stalls of encoders and rigs alone, of up to 120 ms each, started only six.

## Options

| Option | Assessment |
|---|---|
| Search fewer encoders, or in a sliding window | Not built: finding the last of 40 within P3 needs many attempts at once |
| Each rig serves at most four encoders | Not built: all rigs must agree on the four, and must evict one that no subscriber reaches, or P3 fails |
| Spare encoders read subsampled images | Not built: each still costs every rig a subsampling for each frame |
| **Probe first (chosen)** | An encoder connects to the rigs without images and reports that. Subscribers start it only while fewer than four read the rigs |

The first three candidates need no probe, so an ordinary failover is unchanged.

## Results

Simulated, with 40 encoders, 8 relays in regions 5 and 70 ms away, and 3 archive nodes. Two seeds. The count is `stage_encoder_count_max` in the report's diagnostics.

| Fault | Encoders at once, before | After | Recovery before, ms | After |
|---|---|---|---|---|
| Every rig's images are 450 ms late for 3 s | 40, 40 | 5, 4 | | |
| The rigs pause for 0.7 s | 18, 18 | 7, 8 | | |
| The rigs pause for 1.2 s | 38, 38 | 9, 9 | | |
| The rigs are cut off for 1.5 s while etcd is down | 40, 40 | 10, 8 | | |
| 36 encoders are cut off from the rigs | 14, 13 | 5, 5 | 708, 1,242 | 850, 1,197 |
| 36 encoders lose power | 6, 6 | 5, 4 | 556, 677 | 616, 709 |

A probe adds up to a round trip to a deep search. The search has since been made twice as fast, one encoder every 12 ms, which saves up to 440 ms in a pool of 40.

The bound holds for each subscriber: three encoders without a probe, and four with one. When the rigs return, all probes succeed at about the same time, and
subscribers at different distances choose differently, hence 8 to 10. These encoders stop once the archive has reported the stage again, so not while etcd is down.
If four encoders reach the rigs and all are too slow, a fifth is no longer tried. P3 does not cover that.

## Signaling of outbound-only encoders

Each such encoder kept a connection to every relay, with five offers a second: 400,000 messages a second for 40 encoders and 2,000 relays. With 8 stages in 5 regions, it now signals at
most 200 relays; the number grows with stages times regions.

A fixed set would break P3 where a relay's last resort is an encoder: when the upper relays are dead, or all relays are cut off from each other. The encoder sees both. In the first
case none of the signaled relays answers, and in the second the fifth to eighth ask for connections. It then signals the whole region, as before. A group of deep relays that is
cut off from the upper ones gives no sign. Those relays report that they are isolated, and their viewers move.

## The arena's narrow misses of P3

The baseline had recoveries of 2,027 and 2,166 ms. The backbone is not the likely cause. The metric counts any freeze that starts within 2 s of a fault, and the scenario
cuts `watch_party`'s shared link to 15 Mbit/s half a second after a relay's power loss. Simulated with 300 viewers, on the baseline's backbone:

| Seed | `watch_party`, ms | The same with the faults moved to control nodes | Every other cohort that P3 covers |
|---|---|---|---|
| 1 | 1,064 | 1,071 | 0 |
| 2 | 0 | 0 | 0 |
| 3 | 1,227 | 0 | 0 |

Seed 3 needs both the link's drop and the viewers' failover. The simulator did not exceed 2 s, and the real runs' reports were not kept, so this is not proof.
