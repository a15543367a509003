# An outage in a rehearsal failed the export (T13-5)

- **Found by:** An independent tester (a model) of the archive's fixes.
- **Symptom:** After an outage in the initial rehearsal, or in one that 0.1.0 had started, `export` exited 1 although no on-air frame was missing.
- **Cause:** Without a history, a gap was off air only with off-air media within 100 ms of both limits, but outages start and end within a second.
- **Fix:** The last capture before the gap and the first after it decide.
- **Cost:** In a recording without a history, an on-air period that lies entirely within such an outage is no gap of the export.
- **Silence:** The same 100 ms rule made the unrecorded part of an off-air second silence in a .wav file. Now the history decides for a missing packet,
  or else the mark of the capture before it.
- **Tests:** `RehearsalOutageTest.DoesNotFailTheExport`, `AddsNoSilenceToAWavFile`, `OnlyTheOnAirPartOfAGapBecomesSilence`.
