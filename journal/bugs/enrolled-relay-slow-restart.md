# An enrolled relay's restart waited for silent control nodes (T19-2; T26-1 to T26-4; T28-1, T28-2)

- **Found by:** An independent tester (a model) of the core.
- **Symptom:** After a restart of all their relays, viewers had no frame for 2.2 s with one silent control machine, and 6.3 s with three.
- **Cause:** The relay asked each control node in turn for a certificate and settings, for 2 s, before it listened.
- **Fix:** It asks all at once. Two other fixes are undone, after testers (models) broke them. Enrolling in the background left the late
  certificate unused, and its restart refused failovers and ignored SIGTERM. A timeout of 1.2 s left distant relays with a removed ticket
  key (T28-1).
- **Cost and limits:** Still open (T28-2): if every control node is silent, the relay waits 2 s, or 4 s during a replacement of the CA.
- **Test:** `test_silent_control_nodes_delay_neither_a_restart_nor_new_keys` failed without the fix.
- **Test of T28-2:** `EnrolledRelayTest.ARestartWithSilentControlNodesTakesUnderTwoSeconds`, expected to fail. No third fix was attempted.
- **Later:** T28-1 had [a second cause](slow-name-server.md), and asking all at once let [one refusal decide](one-refusal-fails-enrollment.md).
