# A starved decode thread kept its detail and lost most frames (T7-4)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** With 2 to 3% of a core, a viewer had 11 of 12 layers at under 15 fps.
- **Cause:** A decode fitted one time slice, and the wait for that slice was not measured.
- **Fix:** The decode time starts when the job is posted, as in the browser. The script then has 17 fps or more.
- **Cost and limits:** `decode_duration_us` includes that wait, so a busy device gets less detail.
- **Test:** `test_the_decode_time_includes_the_wait_for_the_decode_thread` failed without the fix.
