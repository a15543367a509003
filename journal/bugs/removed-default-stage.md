# A reload was denied after the default stage was removed (T8-8)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** A link without a stage gave "does not exist" after `stage remove`, although the ticket allowed another.
- **Cause:** The fix of PAGE-1 stored the default stage in the URL like a chosen one.
- **Fix:** The history entry marks such a stage, and the page joins without it if it is unknown.
- **Cost and limits:** That join takes a second load of the page.
- **Test:** "a reload plays another stage if the default one was removed" failed without the fix.
