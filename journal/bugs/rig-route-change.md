# A longer route from a rig was taken for an encoder's backlog

T7-1, found by an independent tester (a model) of live delivery.

**Symptom.** After the one-way delay from half of a stage's rigs rose by 140 ms, idle encoders sent only the base layer, at 10 frames a second, for 22 to over 48 s.

**Cause.** `SocketDelayEstimator` took all transit time above a connection's minimum as unread backlog, and forgot 100 us with each message.

**Fix.** While the rigs send fewer samples and the reading thread is under 70% busy, a queue would drain, or grow on a link that is still too slow.
If the least transit time of two windows of 300 ms differs by at most 5 ms, it becomes the new minimum.

**Rejected.** A plain sliding minimum, which would hide the standing backlog of a starved encoder or a slow link.

**Cost.** None measured. The step still costs detail: in the tester's four variants, viewers had 28 to 30 frames a second after 3 s, and all layers after 4 s.

**Tests.** `SocketDelayEstimator.DoesNotCountALongerRoute` and `CountsADelayThatMayBeAQueue`.
