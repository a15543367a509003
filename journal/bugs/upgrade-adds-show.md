# A show during an upgrade gained a one-second show (T30-4)

- **Found by:** An independent tester (a model) of upgrades.
- **Symptom:** A rehearsal began after the upgrade of the control nodes, and before that of the archive nodes. Afterwards its first second was listed as a separate show.
- **Cause:** An archive node of 0.1.0 stores the start at the second after the command. An upgraded one derives another start from the stage's history, at the second of the command.
- **Fix:** `StageHistory` ignores the later start if exact periods show that no other change ended or started a show in those two seconds. A deletion's boundary stays.
- **Failed attempt:** Requiring the preceding `ended` period passed the unit test, but not the tester's script: an end that 0.1.0 commanded has no period.
- **Cost:** The upgrade of the archive nodes lowers such a show's ID by one.
- **Test:** `AStartThatAnEarlierReleaseStoredASecondLaterAddsNoShow`.
