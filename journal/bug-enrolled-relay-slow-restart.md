# An enrolled relay's restart waited for silent control nodes (T19-2)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** After a restart of all their relays, viewers had no frame for 2.2 s with one silent control machine, and 6.3 s with three.
- **Cause:** The relay asked each control node in turn for a certificate and settings, for 2 s, before it listened.
- **Fix:** A relay with a valid certificate waits 300 ms, and then finishes enrolling in the background. If that brings other keys or
  settings, it drains and starts again with them.
- **Cost and limits:** A distant relay starts twice after a change of its settings. It still needs DNS for `--join` names unless it has
  `--advertise` or a specific `--listen`.
- **Test:** `test_relay_restarts_without_control_nodes_and_applies_their_late_answer` failed without the fix.
- **A fault of this fix (T26-1):** A tester (a model) found that the late certificate was saved but not used, so the old one expired before
  the next renewal. `test_relay_uses_the_certificate_of_a_late_answer` failed before the repair.
