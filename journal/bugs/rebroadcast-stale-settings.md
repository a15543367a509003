# A second rebroadcast had the first source's settings

T21-5. Found by an independent tester (a model) of the operator's tools.

- **Symptom:** After a broadcast of a small 15 fps stage to `encore`, a 30 fps show played there at 15 fps and cropped, with exit status 0.
- **Cause:** `make_target_stage` copied the source's settings only into a new stage.
- **Fix:** It copies them in every broadcast, unless the configuration has a table for the target.
- **Cost:** A target that only another machine's configuration lists loses its settings until the next `stage add`.
- **Test:** `ArchiveReaderTest.ARebroadcastReplacesTheSettingsOfAnEarlierOne`, `Rebroadcast.KeepsTheSettingsOfAConfiguredStage`.
