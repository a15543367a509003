# Bad seconds on a slow shared link with churn

CHURN-1, found by the gate. It has 0.68% again on seeds 1 to 6, and its test is required. Seeds 30001 to 30007 have 1.3%, within the range of the baseline's own commit. No run broke a promise.

**Symptom.** `shared_link_churn` has 2.3% bad seconds on seeds 101 to 120, against 0.8% in the baseline. Nearly all are on the lossy links with four viewers, and 60% only lack detail.

**Cause.** In traces, those links are congested for a quarter of the frames. Streams of about 3 Mbit/s respond only to a queue of 24 ms plus their jitter estimate,
overshoot together, and the one that yields most needs seconds to regain its share.

| Attempt | Bad seconds, % |
|---|---|
| No parity; full parity; parity charged to the budget (10 seeds, which have 2.15) | 2.2; 4.0; 3.1 |
| No media a second after a silent leave; no merged blocks; no deferred feedback (the same seeds) | 2.3; 2.0; 1.9 |
| Respond from a queue of 8 ms, and double the additive increase | 1.65 |
| The same from 4 ms, with half of the jitter estimate | 1.16 |
| Lower the threshold by 30 ms, and raise `fairness_rate` to 0.7 Mbit/s | 0.78 |

The last row fits only this file: a faster stream would count as congested without any queue, and many slow ones would hardly drain one. The row before it
misses the baseline, and changes every viewer's response to jitter. Neither was kept.

**The baseline does not reproduce.** 3673ebda, which recorded the 0.79%, has 1.07% on seeds 1 to 10, 1.27% on 101 to 110 and 1.51% on 5001 to 5012.
So about half of the difference is no regression. From seed 5001, the parent of bea00187 has 2.02%, d0219de 1.60% and 52c9b59 2.13%; no single commit was found.

**Hidden frames.** With the measured playout margin, the file had 2.75% on seeds 1 to 4, mostly freezes of 111 ms. A frame that had waited 49 ms for its repair was hidden, and only then
did its successor's decode start. A frame is now hidden only if its successor is ready within 86 ms of the last display: 1.06%. Starting the decision one decode earlier gave 1.3 to 1.8%.
Subtracting half of the jitter estimate from the queue gave a further 0.35 points, but cost links with heavy jitter 2 points, and was again not kept.

**Tests.** `SlowChurnHasNoMoreBadSecondsThanTheBaseline`. Whether the six seeds of `SlowSharedLinksAreNoWorseThanTheBaseline` detect it changes with unrelated timing.
