# Errors after commands while no node had the cluster time (T9-5, T9-6, T9-8)

An independent tester (a model) of the control plane found these.

## T9-6: An expired ticket watched the next show

- **Cause:** The command is dated just after the last capture, and so was the show's start. A ticket that had expired since then counted as
  valid when the show went live.
- **Fix:** The control node advances the show's start by the wall time since the encoders' last report. The change itself keeps its early time,
  so no frame is withheld. Without a report, as after a loss of etcd, the start is the wall time.
- **Test:** `AShowThatStartsWithoutAClusterTimeFollowsTheExpiryOfEarlierTickets`.

## T9-5: A loss of etcd put the live stage on hold

- **Cause:** A relay's copy is restored without its change to `live`, but kept that change's `has_estimated_time`. The resulting `hold`
  then looked like an operator's undated one, and outranked the encoder's `live`.
- **Fix:** The flag follows the change that remains.
- **Test:** `AnEncoderRestoresAnEstimatedLiveStateAfterARelayHasRestoredTheStage`.

## T9-8: Older copies undid `stage live` and `stage add`

- **Cause:** On a rebuilt etcd, both commands were dated at 1 µs, and only an off-air state outranked the copies that nodes then restored.
- **Fix:** Settings are dated like a show's start, even if etcd has equal ones from a configuration file.
  `live` outranks a copy that lacks it if the control node's wall time at the command is after
  that copy's last change. The estimated changes before it are repeated too, so a `rehearsal` still starts a show.
- **Later:** That failed if the cluster time led the wall clock, so [command versions](command-order.md) replaced it.
- **Tests:** `CommandsWithoutAClusterTimeOutrankTheCopiesFromBeforeARebuild`, `AnEstimatedLiveStateYieldsToALaterHoldOfAnotherStore`.
