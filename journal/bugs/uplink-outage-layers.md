# An uplink outage was recorded with the base layer only

ARCHIVE-1 and OPERATOR-18; found by independent testers (models) of the archive and of the operator's tools.

- **Symptom.** From 3 s into an outage of the venue's uplink, every recorded frame had 1 of 12 layers.
- **Cause.** An encoder encoded what its subscribers requested, and the spool is no subscriber.
- **Fix.** In a cluster with an archive node, an encoder encodes every layer of a stage while no archive node subscribes to it there.
  An encoder that had taken the stage over still stopped it without subscribers. It now runs until the archive reports a second that
  it did not backfill, and does not count that stage against `spare_stage_count`.
- **Cost.** During such an outage, and at startup, a standby needs a primary's CPU.
- **Test.** `ArchiveOutage.SlowOutageOfTheVenuesUplinkLosesNoLayer`, `SlowUplinkOutageAfterATakeoverByAThirdEncoderLosesNoFrame`. The testers' two scripts pass.
- **An unexplained gap.** A tester once saw an 11 s gap with five archive nodes and three encoders. The third encoder's stop and
  ARCHIVE-11 could each cause it. Three runs of 160 s of that cluster, with random crashes and uplink outages, now had no gap.
