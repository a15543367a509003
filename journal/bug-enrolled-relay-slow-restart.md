# An enrolled relay's restart waited for silent control nodes (T19-2; T26-1 to T26-4; T28-1, T28-2)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** After a restart of all their relays, viewers had no frame for 2.2 s with one silent control machine, and 6.3 s with three.
- **Cause:** The relay asked each control node in turn for a certificate and settings, for 2 s, before it listened.
- **Fix:** It asks all at once. Two other fixes are undone, after testers (models) broke them. Enrolling in the background left the late
  certificate unused, and its restart refused failovers and ignored SIGTERM. A timeout of 1.2 s left distant relays with a removed ticket
  key (T28-1).
- **Cost and limits:** Still open (T28-2): if every control node is silent, the relay waits 2 s, or 4 s during a replacement of the CA.
- **Test:** `test_silent_control_nodes_delay_neither_a_restart_nor_new_keys` failed without the fix.
- **Still open (T28-1):** With DNS answers after about 1 s, the script fails at 2 s too, and passes on 52c9b59. The probable cause is the
  [first lookup's timeout of 1 s](bug-silent-name-server.md). Both lookups should run at once.
