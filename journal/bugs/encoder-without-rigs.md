# An encoder that had lost most rigs stayed primary (RIGS-1)

**Found by** an independent tester (a model) of the live core. The primary encoder was cut off from three of four rigs, and the standby had
all four. Viewers got one camera's points, and `status` called three rigs dead.

**Cause.** Subscribers grade a path by its frames and layers, and both were complete.

**Fix.** An encoder that lacks rigs says how many in a `MissingRigReport`. Of two delivering encoders, a subscriber prefers the one that lacks
fewer, and moves to it with the usual trial, which costs no frame. Comparing the base layers' point counts was rejected: a standby subsamples,
and the base layer's cap coarsens it.

**Test.** `EncoderChoiceTest.RelayAvoidsAnEncoderWhileItLacksRigs`, which failed without the fix. The find had no script.

**The first fix counted only dead rigs.** Another independent tester (a model) made a relay move to an encoder whose rigs were late. Late rigs, and
those whose clock is ahead, now count too; `RelayAvoidsAnEncoderWhoseRigsAreLate`.

**Limit.** An encoder that lacks rigs stays primary if the other one's frames are late or have fewer layers.
