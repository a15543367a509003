# Two errors after `stage live` while no node had the cluster time

An independent tester (a model) of the control plane found both.

## An expired ticket watched the next show

- **Cause:** The command is dated just after the last capture, and so was the show's start. A ticket that had expired since then counted as
  valid when the show went live.
- **Fix:** The control node advances the show's start by the wall time since the encoders' last report. The change itself keeps its early time,
  so no frame is withheld. Without a report, as after a loss of etcd (ARCHIVE-26), the start stays early.
- **Test:** `AShowThatStartsWithoutAClusterTimeFollowsTheExpiryOfEarlierTickets`.

## A loss of etcd put the live stage on hold

- **Cause:** A relay's copy is restored without its change to `live`, but kept that change's `has_estimated_time`. The resulting `hold`
  then looked like an operator's undated one, and outranked the encoder's `live`.
- **Fix:** The flag follows the change that remains.
- **Test:** `AnEncoderRestoresAnEstimatedLiveStateAfterARelayHasRestoredTheStage`.
