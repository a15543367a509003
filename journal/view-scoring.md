# Scoring what a viewer with a head pose sees

The geometry error treats the whole stage alike, so it could not show that the singer's face is blurred while the drummer behind
is sharp. The [view error](../docs/scenarios.md#views) can, but each displayed frame needs it three times: for what the viewer got, for
its previous frame at the same pose, and for the best choice of a level for each slice. Measured literally, one such score of 16 dancers
is a decode and 100,000 searches among up to 1.6 million points, and `band.toml` displays 200,000 frames.

## Tables

The frames that [quality-scoring](quality-scoring.md) measures get a table. Its rows are the levels that a slice can display: each rung at
each upsampling depth. Its columns are patches, the samples that share a cube, a slice and a face. A score is then a weighted sum over
about 1,000 patches.

| Decision | Reason |
|---|---|
| A level is decoded for the whole frame at once | One decode serves every slice. This ignores that a sample at a cut may be nearest to a neighbor of another level |
| The depth is forced by lowering the units' `upsampling_depth` and computing their checksums again | No point budget stops every slice at the same depth |
| A patch goes to the displayed frame's nearest slice box | The measured frame can be a second away, with other cuts. Nothing depends on a slice's index, so parts that come and go need only boxes |
| Walkers are measured every 0.5 s, and others every 2 s | In 2 s a walker leaves the cubes that the viewer looks at. Not measured against a finer sampling |
| The viewer's record has each slice's upsampling depth | The share of upsampled points, which serves the whole-stage error, does not say where they are |

We compared the table with the definition applied to the decoded points: 16 dancers, 15 slices, 40 poses, 9 mixes of rung and point budget.
The first version took the depths from the decoder's `UpsamplingPlan`. It was exact for uniform rungs, and up to **49% too low** for mixed
ones. The decoder reserves the whole trunk's points for each later slice that stays on the trunk, so with a budget of 700,000 it displayed
449,000. The small test scene had three slices and did not show this. With that rule modeled, the worst difference is 0.7%.
The reservation is a loss in the product too, wherever slices differ in rung.

A sample of 5,000,000 points takes 1.85 GB while it is computed, so the catalog computes at most 16 of those at once.

## The reference

The best choice is a multiple-choice knapsack problem with three capacities: rate, decode time and points. Each slice has a choice of rung, form and
depth, and the trunk is decoded with or without its own colors.

| Method | Excess loss over the optimum |
|---|---|
| Lagrangian relaxation, then exchanges of one or two items | Up to 0.62 dB on 100 random problems of 6 groups, against exhaustive search |
| The same, then branch and bound with 5,000 nodes (chosen) | Under 0.1 dB on those. On the dancers, against 20 million nodes: at most 0.024 dB in the mean of a budget, and 0.32 dB at the worst of 200 |

A choice takes 0.2 to 0.4 ms. It is kept until the measured frame changes, the gaze turns by 0.05 rad or the budget changes by 1%, and is scored
again at every pose. A displayed frame then costs 20 to 30 µs (shared machine). On 32 quiet cores, all scoring of `band.toml` takes 19 to 22 s.

The reference has as many threads as the product's decoder uses, since it stands for the codec's operating points. A decoder that gains
threads therefore also gets a higher reference.

## Against the prototype

The prototype of this metric had its own code and scenes. View errors in pixels, for 16 dancers at 4 mm, 1.25 m and 25 Mbit/s:

| | Prototype | Here, in front of the nearest dancer | Here, median of the scenario format's poses |
|---|---|---|---|
| Best choice, 500,000 points | 1.79 | 1.65 | 2.78 |
| Best choice, no point budget, 3 threads | 1.40 | 1.30 | 1.91 |
| One level for the stage, 500,000 points | 3.35 | 2.43 to 4.69, by rung | 4.40, simulated |

We first took the last column for an error in the scoring. It comes from the poses: the most popular performers are in the middle of the
group, so a viewer 1.25 m from one stands among the others. Their cubes are nearer than the watched head, and an error counts with the fourth power of nearness.

## Interpretations

- A cube's distance and direction are those of its center. The field of view is a cone.
- A performer's rank in the Zipf draw is its index. "Follows that head" turns the gaze; the viewer moves only at a cut, at the time of its capture.
- A stage switch and a new cycle are cuts. A viewer whose performer leaves without a cut draws again and turns.
- The floor of one pixel applies to the deficit only, and not to quality switches or the reference's choice.
- A sample's luma is compared with the nearest point at any distance. An empty frame has 0 dB.

Four simulated scenarios without the new fields gave the same value of every metric, in every cohort, as release 0.2.0.

## Recording every region

`world.toml` was invalid on real processes: the recording, taken from the roots of two of its five regions, lacked layers of 7.6% and 12.2% of the displayed
frames, because stalled relays lose layers that other regions get. With 300 viewers on a shared machine, the share is 4.0% from two regions and 0.3% from all.
Taking every layer from the encoders would make a standby encode them, so we did not.
