# A playing page wrote its stage into a newly opened link

- **Found by:** An independent tester (a model) of the fix of PAGE-1, which caused it
- **Symptom:** In 5 of 38 tries, a link to another stage played the old one, or was denied.
- **Cause:** Each status stored the stage in the fragment, also between a change of the fragment and the reload.
- **Fix:** The page changes only a fragment that it loaded or wrote.
- **Cost and limits:** None known.
- **Tests:** "keeps a new link while it waits for the reload" in web/tests/viewer_controls.spec.ts.
