# An enrolled relay's restart waited for silent control nodes (T19-2; T26-1 to T26-4)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** After a restart of all their relays, viewers had no frame for 2.2 s with one silent control machine, and 6.3 s with three.
- **Cause:** The relay asked each control node in turn for a certificate and settings, for 2 s, before it listened.
- **Fix:** It asks all at once, and with a valid certificate waits 1.2 s at most. A first fix enrolled in the background and restarted with
  changed settings. A tester (a model) found four faults in it: the late certificate was not used, the restart refused failovers and ignored
  SIGTERM, and damaged files were fatal. It is undone.
- **Cost and limits:** If no control node answers within 1.2 s, the relay warns and keeps its keys and settings until its next start.
- **Test:** `test_silent_control_nodes_delay_neither_a_restart_nor_new_keys` failed without the fix.
