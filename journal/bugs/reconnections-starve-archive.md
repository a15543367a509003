# Reconnections took all of the archive's CPU time

Known H1, H3 and H4; found by the [independent check](../independent-check.md) and by load tests.

- **Symptom.** Archive nodes with little spare CPU time never caught up after a storage fault (H1, H4). With one storage machine
  silent, `replay` took 16 to 32 s (H3).
- **Cause.** Each request that timed out closed its connection and the idle ones, so the next requests cost TLS handshakes, and timed
  out in turn. `replay` asked the nodes in a fixed order.
- **Fix.** A connection outlives its request's timeout by up to 10 s, and is reused if its handshake or response completes. A request
  that timed out before the handshake is never sent. `replay` starts with the nodes that answer.
- **Cost.** Connections to a silent peer stay open 10 s longer.
- **Results.** Real processes, one run each. The table has the spooled seconds from 5 to 50 s after a 16 s pause of etcd. With one
  archive and one control node paused, two listings and an export took 0.5, 0.4 and 0.6 s.
- **H4 is still open.** `control_faults` on two cores beside two busy loops archived 0.23 to 0.97 of the frames in ten runs, and 0 to 0.84 in six beside five,
  with no mismatch. Other work also used those cores. In four simultaneous runs, builds with and without supplements and backlogs archived 0.84 to 0.92
  and 0.69 to 0.91.
- **Tests.** `HttpTest.LateResponseCostsNoNewHandshake`, `RequestThatTimesOutBeforeTheHandshakeIsNeverSent`, and for H3
  `ArchiveReaderTest.AnExportSendsASilentNodeOnlyOneProbe`.

| CPU limit, as a multiple of the usual use | Before | After |
|---|---|---|
| 2 | 20 to 12 | 23 to 2, within 25 s |
| 1.5 | 23 to 51 | 23 to 17 |

## What remains of H4

Later runs on two cores of a heavily loaded machine archived 0 to 0.09 of the frames. Their logs and disks showed three causes.

| Cause | Evidence | State |
|---|---|---|
| The frames are not encoded | With equal priorities, the viewers fell to between 0 and 2 fps too, in one run without any busy loop. The harness and its 23 nodes exceeded the two cores, and no function had over 3% of a profile, apart from the loops | Open. As in [L4](no-encoder-no-recording.md), only the rigs could keep such captures. Expected to fail: `SlowCpuStarvationOfEveryEncoderLosesNoCapture` |
| etcd does not recover between the scenario's faults, and reports wait for it | With the control nodes at a lower priority, viewers had 22 fps and 0.03 was reported. Each archive disk and the spool held at least 99 files, of which 6 were committed | Delay, not loss. The metric counts reports until 2 s after the end. If replay stays unavailable for another 30 s, the harness also counts the reported frames as mismatches. No run was continued until its spools were empty |
| `disk_full` made intact etcd members discard their data | Two runs, in which the cluster then had to be recovered from one member | [Open](full-disk-quarantines-etcd.md). Two runs with the reverted fix had no quarantine, and still archived only 0.02 and 0.09 |
