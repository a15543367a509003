# A change of path lost a rise of the rigs' clocks

DISPLAY-2, found by an independent tester (a model) of the fix for [one-way delays](bug-one-way-delay.md).

**Symptom.** A rig restarted while its packets had 150 ms of delay, so its clock was 75 ms ahead. A distant viewer then displayed every frame at a true age of 430 to 445 ms.

**Cause.** A relay keeps its bound across a change of path, and counted a sender's rise only between two frames of one connection. The first frame after the
restart came from the other encoder. `ViewerClock` makes the same mistake across relays.

**Fix.** Each upstream path of a relay remembers its rises of the last 3 s (`RecentRises`), and a change to that path adds them to the earlier bound.

**Cost.** A rise that both paths reported may count twice, up to the new path's own bound.

**What failed.** With the same rule in `ViewerClock`, generated seed 771619 needed 9.7 s to recover, so it was taken out. The cause was not traced.

**Still open.** A viewer that changes relay keeps the old bound. A connection that opens after the rise has no history, and its higher bound looks like a longer path. Taking that bound
[left distant viewers without a picture](bug-one-way-delay.md). A fix needs the rigs' restarts in the protocol, and was not tried.

**Tests.** `CaptureOffsetBoundTest.CountsARiseThatArrivesFirstOnAnotherPath` failed without the fix.
`CountsARiseThatPrecedesANewConnection` and `ViewerClockTest.CountsARiseThatArrivesFirstFromAnotherRelay` are expected failures.
The tester's script passes.
