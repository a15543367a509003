# A lost trial resells a moved viewer's capacity (T14-2, open)

- **Found by:** An independent tester (a model) of this round's fixes.
- **Symptom:** In a partition, each short pause of the other relay admitted three more viewers to a show of six.
- **Cause:** A trial on the old relay erases the viewer's moved entry, and its return to standby adds none.
- **Fix:** None attempted yet.
- **Cost and limits:** None.
- **Test:** `ALostTrialKeepsAMovedViewersCapacityWithheld` is an expected failure.
