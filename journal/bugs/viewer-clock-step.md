# A step of a viewer's clock was taken for a queue

T10-9, found by an independent tester (a model) of the page. d0219de has it too.

**Symptom.** After its machine's wall clock stepped forward by 5 s, a page stayed at 1 to 3 frames a second.

**Cause.** The page counts such a step as sleep, so it enters the receive times in the feedback. `LinkEstimator` took it for a standing queue,
and a sender divides its frame rate by a queue's multiple of 400 ms.

**Fix.** The sender measures the round trip on its own clock. A one-way delay that exceeds it by 40 ms is a step, and is replaced by the round trip's own excess.

**Limit.** A smaller step still counts as a queue, which costs detail and fades at 0.5 ms a second.

**Test.** `LinkEstimator.CountsAQueueButNotAStepOfTheReceiversClock`. The tester's browser script was not run again.
