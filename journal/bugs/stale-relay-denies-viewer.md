# ACCESS-6, LIVE-11: one stale relay denied a paying viewer

- **Found by:** An independent tester (a model) of access control, and one of the live core
- **Symptom:** The viewer stayed `denied` with `unknown_stage` while its other addresses played the stage.
- **Cause:** The attempt ended at the first refusal, and each retry reused that session.
- **Fix:** Refusals that depend on the relay (stage, signature, audience, times, version) need confirmation by other relays.
  `UnknownStage` names another relay.
- **Cost and limits:** `denied` is reported up to 1.5 s later, after up to 15 more refusals. `Full` without a redirect, and a
  primary's refusal of a stage switch, are still taken from one relay.
- **Tests:** `RelayRefusalTest`, `AdmittedViewerTest.UnknownStageNamesAnotherRelay`. Both scripts pass.
