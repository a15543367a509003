# A node with a full log pipe did not exit

- **Found by:** An independent tester (a model) of the media fixes, as a lead.
- **Symptom:** After SIGTERM, the node drained and then hung.
- **Cause:** spdlog's destructor joins its writer thread, which was blocked on the pipe.
- **Fix:** At exit, the node waits 2 s for the log, and then exits with its own status.
- **Cost:** Lines that the reader has not taken by then are lost.
- **Test:** `test_a_node_exits_while_its_log_pipe_is_full` failed without the fix.
- **A failing node (T10-7):** A tester (a model) of this fix found that it still blocked, since its last error bypasses the log. That write
  now has the same timeout. `test_a_failing_node_exits_while_its_log_pipe_is_full` failed before.
