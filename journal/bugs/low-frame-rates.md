# Stages at 1 or 2 fps had only the base layer

FILE-11, found by an independent tester (a model) of the files.

**Cause.** A viewer limited its estimate of the frame interval to 200 ms, so it took each frame for the end of a gap and displayed it before its detail arrived.
At 1 fps the relay had also evicted the previous frame, from which it estimates the layers' sizes.

**Fix.** The estimate goes up to 1 s, while a sender still budgets a frame for at most 200 ms. The store keeps the previous frame for 1.2 s.

**Test.** `ViewerSender.SendsEveryLayerAtLowFrameRates`.
