# A statistical gate

## Problem

Each regression file ran on one seed, and sweeps reported single failing seeds. Fixes had begun to trade one seed for
another, while nothing measured flicker, sound or a link with many viewers. Rate control had been tuned on a benchmark whose own
viewer loop lacked failover.

## Choices

| Question | Options | Choice |
|---|---|---|
| What is stored | Every run, which allows paired tests; or each measure's mean and variance | The second. A paired test needs the stored seeds, and those would then be the seeds that everyone tunes on |
| When it fails | Any measure beyond its 99% interval; or a corrected level | About 800 comparisons would mark four by chance in every run. The table shows all marks; the exit status uses failures and bad seconds, with Bonferroni's correction |
| Generators | The C++ one drew dense short faults, the Python one long sequential faults | One draft of cluster and audience, and two timelines. A long scenario costs about five short ones, so it is drawn once in eight |
| Speed | Optimize the simulator | Not done. The profile is flat: no function has over 7%. Runs share content samples, and take 3 CPU-seconds on average |

Welch's interval is weak for rare failures: with none in the stored run, 50 seeds show a rise only from about six. The list of
failing seeds is therefore always printed.

## What it showed at once

The old controllers failed 24 of 1,523 runs (12 seeds a file, and 600 generated scenarios). Half of the runs with 40 headsets
on a link failed P5, and so did 7 of 12 with a download near the deadline. The scenario known as one failing seed, 435, failed on a
quarter of its seeds. Its files, and those of seeds 144288 and 1192, are now in `scenarios/marginal`.

Twice, a change passed every unit test and was caught by a few seeds of the gate: a response time that grew with the round trip
(46% bad seconds in a venue), and blocks that omitted layers in fast form (35% in the arena).

## Fewer seeds for large files

At 112 files the gate was an estimated 25 minutes on 32 cores, so it was only ever sampled. A new profile was flat again, but for the allocator, which `make gate` already replaces.
Sixteen files had two thirds of the viewer-seconds, and three join storms alone over a quarter. Each file now gets the seeds that fit into 25,000 viewer-seconds, from 5 to 50.
**That is a weaker check of those files:** five seeds find a failure that occurs in one run of ten only 41% of the time. `simulate-gate` without the option still gives each file 50.
A limit on CPU time would follow the cost better, but the result would then depend on the machine.

**It was not enough.** On 32 cores, at 0d4efd66 and from seed 1799626000, the gate had not finished after 890 s, so it printed no comparison with the baseline. Its failures until then, none of a generated scenario:
`deep_link_near_capacity` 33, `viewers_far_from_relays` 26, `download_near_deadline` 8, `sold_out_starved_failover` 4, `downloads` 3, `shallow_link_near_capacity` 2, and one each of `stalled_loaded_relays`,
`search_fills_stalled_uplink` and `distant_region`. 72 missed the frame rate, 5 the recovery time and 2 the good seconds. The generated scenarios run last, and I do not know how many of them ran.
