# A full log pipe stopped a node (OPERATOR-28)

**Found by** an independent tester (a model) of live delivery, as a lead. It reproduced: an encoder whose standard error was a full
pipe never answered a status request. A stalled log collector or a paused terminal does that.

**Cause.** The event loop wrote each log line itself.

**Fix.** spdlog's asynchronous logger, which overwrites the oldest of 8,192 queued lines.

**Test.** `test_stalled_log.py`, which timed out without the fix.

**The same mistake.** Another independent tester (a model) then found that a node died of SIGPIPE when the reader of its log exited. Nodes now ignore
that signal; `test_a_node_runs_after_the_reader_of_its_log_has_exited`.

**Cost.** A node that crashes can lose its last log lines. One that stops waits for the reader, after it has drained.
